"""With long keys and open snapshots, a leader takes more memory than `--memory` allows.

Promise: a node stays within a tenth of its `--memory`.
Trigger: four clients send small commands on keys of 4,000 bytes, and make a snapshot now and then. Nothing fails.
Expected: at most 141 MiB of anonymous memory at a setting of 128 MiB.
CONTROL=1 puts those bytes in the values.
"""

import os
import random
import threading
import time

from kit import Cluster, isolate, now, verdict
from kit_store import mem

isolate()
IN_KEY, IN_VALUE = (0, 4000) if os.environ.get("CONTROL") else (3992, 0)

with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", dead_after="10m") as c:
    end = now() + 100

    def work(seed: int) -> None:
        draw, conn = random.Random(seed), c.conn()
        keys = [draw.randbytes(4).hex().encode() + b"k" * IN_KEY for _ in range(8000)]
        while now() < end:
            batch = []
            for key in draw.choices(keys, k=100):
                write = ("SET", key, draw.randbytes(200) + b"v" * IN_VALUE)
                once = ("ONCE", draw.randbytes(8), "SET", key, "x")
                commands: list[tuple[object, ...]] = [write, write, once, ("GET", key), ("DEL", key)]
                batch.append(draw.choice(commands))
            conn.pipe(batch)
            conn("RANGE", key[:8], "", "LIMIT", 30)
            if draw.random() < 0.02:
                conn("SNAPSHOT", "CREATE", "EX", 20)

    clients, peak = [threading.Thread(target=work, args=(seed,)) for seed in range(4)], 0
    [client.start() for client in clients]
    while now() < end:
        peak = max([peak] + [mem(c, name, "RssAnon") for name in c.named(role="node")])
        time.sleep(0.05)
    [client.join() for client in clients]
    verdict(peak <= 141, f"a node took {peak} MiB")
