"""A merge during a backup expires the upper range's ONCE ids before the backup has read them.

Promise: docs/operate/backup.md: "A range keeps the ids of the backup's moment until the backup has read it, however
short `keep_once` is", so after a restore a resent payment gets its first reply.
Trigger: keep_once is 10 s. The upper of two ranges has had an outage. A payment is made in it, and a backup
begins. Then the lower range has an outage, and the two merge before the backup has read them.
Expected: the backup has the payment and its id. Happens: it exits 0 with the payment and no id, and the
resent payment applies twice.
CONTROL=1 leaves out the merge.
"""

import json
import os
import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import must, patiently, waits

isolate()
LOWER, UPPER = "key:90000000", "key:f0000000"
PAY = ("ONCE", "pay-1", "ADJUST", UPPER, -30, "MIN", 0)


def outage(c: Cluster, of: str, spare: str) -> None:
    """Pauses two voters of one range for 20 s, and leaves the other range its majority."""
    own, other = (c.ask("locate", key)["voters"] for key in (of, spare))
    names = sorted(own, key=lambda name: name in other)[:2]
    assert len(set(names) & set(other)) < 2, "set-up: the ranges have the same nodes"
    c.send(names, signal.SIGSTOP)
    time.sleep(20)
    c.send(names, signal.SIGCONT)
    time.sleep(4)


with Cluster(
    nodes=9, racks=9, ranges=4, memory="128MiB", keep_once="10s", dead_after="3s", balance_moves_per_minute=0
) as c:
    c.enact("hold", *c.named(role="node"), "--for", "1h", allow=["hold"])
    time.sleep(2)
    outage(c, UPPER, LOWER)
    assert patiently(c, 20, "SET", UPPER, 100) == b"OK" and patiently(c, 20, *PAY) == 70
    place = c.scratch / "monday"
    assert c.ask("backup", "create", "--to", place, "--share", "1/2")["finished"] is False
    assert c.conn()(*PAY) == 70  # The id was kept at the backup's moment, and after it.
    outage(c, LOWER, UPPER)
    must(waits(c, 60))
    if not os.environ.get("CONTROL"):
        c.enact("merge", "key:c0000000")
        until(lambda: c.ask("status")["merges_done"], 120, "the merge")
    time.sleep(15)
    digest = json.loads(must(c.cli("backup", "create", "--to", place, "--share", "2/2", "--json")))["digest"]
    must(c.cli("backup", "verify", place, "--digest", digest))
    with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", port=6500, base_port=7500) as target:
        print(must(target.cli("restore", "--from", place, "--digest", digest)).splitlines()[0])
        client = target.conn()
        before, reply, after = client("GET", UPPER), client(*PAY), client("GET", UPPER)
        verdict(
            (before, reply, after) == (b"70", 70, b"70"),
            f"restored balance {before}; the resent payment got {reply}; balance now {after}",
        )
