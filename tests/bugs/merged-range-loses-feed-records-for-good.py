"""Once over 256 ranges have merged into one, the feed drops that range's writes in every beat, with no fault at all.

Promise: the feed has every write once. Only dropped records, rebuilds and vouching make a gap (docs/operate/feed.md).
Trigger: the feed is turned on in a cluster that is in use, as the manual shows. Later 300 small, cold ranges merge.
Expected: writes after the merges appear in the feed.
Happens: each beat with a write to the merged range stalls the whole feed for 10 s, has a gap, and lacks all writes
beyond the 256th old boundary. That never ends. A node remembers for each span of keys from which stamp on it has the
records, and never joins those spans. A feeder reads only 256 of them for one range.
CONTROL=1: the feed is turned on before the first write, so that all spans have the same stamp.
"""

import os
import tempfile
import time

import kit_feed_lab as lab
from kit import Cluster, isolate, until, verdict

isolate()

RANGES = 300
days = [f"day:{number:04}" for number in range(RANGES)]
splits = tempfile.NamedTemporaryFile("w")
print(*days[1:], sep="\n", file=splits, flush=True)


def turn_on() -> lab.Follower:
    lab.enrol(c, "f1")
    lab.run(c, "f1", *lab.listen(c, 7100))
    return lab.Follower(c, 7100)


with Cluster(nodes=3, racks=3, split_keys=splits.name) as c:
    client = c.conn()
    early = turn_on() if os.environ.get("CONTROL") else None
    for number, day in enumerate(days):
        for _ in range(1 + number % 3):
            assert client("SET", f"{day}:old", 1) == b"OK"
    follower = early or turn_on()

    c.enact("merge", days[1], "--through", days[-1])
    until(lambda: time.sleep(1) or c.ask("status")["ranges"] == 1, 200, "the merges")

    keys = []
    for turn in range(2):
        time.sleep(3)
        for key in [*(f"{day}:new{turn}" for day in days), f"a-last-write{turn}"]:
            assert client("SET", key, 1) == b"OK"
            keys.append(key.encode())
        until(lambda: follower.has(key), 60, "the last record")
    missing = [key for key in keys if key not in follower.keys]
    print(*follower.gone, sep="\n")
    verdict(
        not missing and not follower.gone,
        f"the feed lacks {len(missing)} of {len(keys)} acknowledged writes, and has {len(follower.gone)} gaps",
    )
