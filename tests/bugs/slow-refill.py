"""An emptied disk is refilled unaided, at the charter's repair rate.

Trigger: 240 tiny ranges on four nodes. One node is drained, as any repair or rebalancing would also move
copies. Then another node's disk is emptied, and it starts again.
Expected: whole again within seconds, as with CONTROL=1, which leaves out the drain. There are a few KiB to
copy. Happens: each copy first asks the voters that it last knew for missed entries. One that has left the
range never answers, which costs 3 s, and a node asks for only four ranges at once. So the node regains four
copies in 3 s, however small they are, and its ranges stay one failure from stopping for minutes.
"""

import os
import shutil
import time

from kit import Cluster, isolate, now, until, verdict

isolate()
RANGES = int(os.environ.get("RANGES", 240))
with Cluster(nodes=4, racks=4, ranges=RANGES, dead_after="60s", balance_moves_per_minute=0) as c:
    r, keys = c.conn(), [f"key:{i * 2**32 // RANGES + 1:08x}" for i in range(RANGES)]
    until(lambda: r.pipe([("SET", key, "saved") for key in keys]) == [b"OK"] * RANGES, 30, "the writes")
    short = lambda: c.ask("status")["under_replicated"]
    if not os.environ.get("CONTROL"):
        c.enact("drain", "n4")
        until(
            lambda: c.ask("status")["nodes"][3]["copies"] == 0 and c.ask("status")["moves_open"] == 0,
            60,
            "the drain",
        )
    # These push the oldest entries out of memory.
    for _ in range(24):
        r.pipe([("SET", f"{key}:pad", b"x" * 16384) for key in keys])
    r.pipe([("DEL", f"{key}:pad") for key in keys])
    until(lambda: short() == 0, 30, "whole")

    c.stop(["n1"])
    shutil.rmtree(c.processes["n1"]["data_dir"])
    c.start("n1")
    start = now()
    time.sleep(2)
    while short() and now() - start < 45:
        time.sleep(0.5)
    left = short()
    verdict(
        left == 0,
        f"{left} of {RANGES} ranges are short of a copy {now() - start:.0f} s after the start; alerts {sorted({a['kind'] for a in c.ask('alerts')})}",
    )
