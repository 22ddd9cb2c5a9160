"""A balance that is altered on one node is never repaired, because comparisons do not read what commands read.

Promise: an outvoted copy is rebuilt unaided. If none can be outvoted, the row is DISPUTED and operators can settle
it. A range that `status` calls whole serves within 2 s of losing any one copy.
Trigger: balances lie among larger records, so a table has each twice: in its blocks, and in a dense copy for lookups.
One balance changes in the dense copy on one node, under a valid checksum. Clients read it for 15 s with all nodes up.
Then a sound node is stopped, with the consent of `can-stop`.
Expected: the altered copy has been rebuilt, so the balance is served.
Happens: the copies answer differently, but each comparison finds them equal, since it scans the blocks. No copy is
blamed or rebuilt. With one node down the balance gets TRYAGAINLATER, and there is no dispute to settle.
CONTROL=1: the balance is altered in both places.
"""

import contextlib
import os
import random
import signal
import time

from kit import isolate, now, until, verdict
from kit_ranges_lab import differences, divided, whole
from kit_tables import alter

isolate()
KEY, RIGHT, WRONG, ASIDE = "{c050}balance", b"7351908246", b"1351908246", b"#351908246"

with divided("{m}", dead_after="5s") as c:
    r = c.conn()
    for number in range(100):
        assert (
            r(
                "MSET",
                f"{{c{number:03}}}balance",
                random.randrange(10**6),
                f"{{c{number:03}}}record",
                os.urandom(600),
            )
            == b"OK"
        )
    assert r("SET", KEY, RIGHT) == b"OK"
    # The bulk takes those rows into a table.
    assert all(r("SET", f"{{y}}{number}", os.urandom(256 << 10)) == b"OK" for number in range(100))
    altered = c.ask("locate", KEY)["leader"]
    sound = next(name for name in c.named(role="node") if name != altered)

    c.stop([altered], signal.SIGTERM)
    store = c.processes[altered]["data_dir"] + "/store"
    # `alter` changes the first place that has the bytes, which is the block.
    alter(store, RIGHT, ASIDE)
    in_block = WRONG
    with contextlib.suppress(RuntimeError):
        alter(store, RIGHT, WRONG)
        in_block = WRONG if os.environ.get("CONTROL") else RIGHT
    alter(store, ASIDE, in_block)
    c.start(altered)
    whole(c)

    began, replies, slowest = now(), [], 0.0
    while (asked := now()) - began < 15:
        replies.append(r("GET", KEY))
        slowest = max(slowest, now() - asked)
        time.sleep(0.2)
    print(
        f"all nodes up: {len(replies)} reads gave {set(replies)}, the slowest in {slowest:.1f} s; alerts {differences(c)}"
    )
    whole(c)
    print("can-stop:", (done := c.cli("can-stop", sound)).returncode, done.stdout.strip())
    c.stop([sound], signal.SIGTERM)
    until(lambda: r("GET", "{c051}balance").isdigit(), 10, "another balance")
    began = now()
    while (reply := r("GET", KEY)) != RIGHT and now() - began < 25:
        time.sleep(0.2)
    verdict(
        reply == RIGHT,
        f"with {sound} down, GET -> {reply!r}; `disputes` says: {c.cli('disputes').stdout.strip()}",
    )
