"""The upgrade loses acknowledged writes, because this release sheds remembered replies otherwise than the last did.

Promise: An acknowledged write is never lost, and the changelog's steps upgrade an earlier release.
Trigger: no fault. Under the previous release a range's remembered replies pass 16 MiB. Just after, another router
sends its first write to that range, which is acknowledged. The cluster is then upgraded word for word, before
its next checkpoint.
Expected: every payment is still there.
Happens: some are gone from every copy, with no alert. The first start works the logged entries out again. The old
code dropped only the oldest session. The new drops the oldest replies of all sessions down to 8 MiB, and so raises
the range's floor above the payment's number. The replay then skips the payment as forgotten.
CONTROL=1: the replies stay under 16 MiB. CONTROL=restart: the previous release is started again, in place of this one.
"""

import os
import time

from kit import Cluster, Conn, isolate, verdict
from kit_store import retry
from kit_store_lab import PREVIOUS, stop_all, upgrade

isolate()

CONTROL = os.environ.get("CONTROL")
# One in each range.
STEMS = [f"key:{2 * number + 1:x}" for number in range(8)]


def leave_replies(client: Conn, stem: str, mib: int) -> None:
    """A range remembers a router's last replies until that router writes there again."""
    replies = client.pipe([("MULTI",), *[("SET", f"{stem}:file", "", "NX", "GET")] * mib, ("EXEC",)])
    assert [len(reply) for reply in replies[-1]] == [1 << 20] * mib


def balances(client: Conn) -> list[bytes | None]:
    return [retry(client, "GET", f"{stem}:balance") for stem in STEMS]


with Cluster(PREVIOUS, nodes=3, racks=3, ranges=8, routers=5, memory="1GiB") as c:
    first, *others = (c.conn(router) for router in range(5))
    for stem in STEMS:
        assert retry(first, "SET", f"{stem}:file", os.urandom(1 << 20)) == b"OK"
        leave_replies(first, stem, 2)
    for client in others:
        assert not any(balances(client))
    time.sleep(1.5)

    # A router's numbers catch up with the time once a second. The one that did so longest ago must be the payer.
    for stem in STEMS:
        *readers, payer = others
        for client in readers:
            leave_replies(client, stem, 4 if CONTROL == "1" else 5)
        for client in readers:
            assert client("SET", f"{stem}:other", 1) == b"OK"
        assert payer("ONCE", "p-1", "ADJUST", f"{stem}:balance", 100) == 100
        others = [payer, *readers]
    assert balances(first) == [b"100"] * len(STEMS)
    time.sleep(2)

    if CONTROL == "restart":
        stop_all(c)
        for name in c.processes:
            c.start(name)
        time.sleep(2)
    else:
        upgrade(c)
    found = balances(c.conn())
    time.sleep(3)
    alerts = [alert["kind"] for alert in c.ask("alerts")]
    verdict(
        found == [b"100"] * len(STEMS), f"the balances, all 100 before, are {found}, with the alerts {alerts}"
    )
