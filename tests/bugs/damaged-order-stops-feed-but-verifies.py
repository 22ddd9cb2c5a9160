"""One flipped bit under the archive's `work/` stops the feed for good, while `feed verify` finds no damage.

Promise: `feed verify` "fails on damage" (docs/operate/feed.md).
Trigger: while the feeder is stopped, one bit flips in the order that the newest manifest names.
Expected: the feed goes on, if need be after a gap. Or at least `feed verify` fails.
Happens: `feed verify` exits 0, and no feeder can ever add to the archive again. That object is the only copy of the last
cut, `verify` does not read it, and no option goes on without it.
CONTROL=1: no bit flips.
"""

import os
import time

import kit_feed_lab as lab
from kit import Cluster, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    lab.enrol(c, "f1")
    feeder = lab.run(c, "f1", *lab.listen(c, 7100))
    client, follower = c.conn(), lab.Follower(c, 7100)
    assert client("SET", "before", 1) == b"OK"
    until(lambda: follower.has("before"), 30, "the record")
    feeder.terminate()
    feeder.wait()

    for order in [] if os.environ.get("CONTROL") else list((c.scratch / "archive/work").rglob("order-*")):
        stored = bytearray(order.read_bytes())
        stored[30] ^= 1
        order.write_bytes(stored)
    code = c.cli("feed", "verify", c.scratch / "archive").returncode

    lab.run(c, "f1", *lab.listen(c, 7100))
    assert client("SET", "after", 1) == b"OK"
    deadline = now() + 20
    while not (goes_on := follower.has("after")) and now() < deadline:
        time.sleep(0.5)
    verdict(
        goes_on or code,
        f"`feed verify` exits {code}, and the feed {'goes on' if goes_on else 'stands still'}",
    )
