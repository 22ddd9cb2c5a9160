"""A transaction whose late large reply gives way to UNKNOWN does not stop the writes that are pipelined behind it.

Promise: if a pipelined write fails, UNKNOWN included, the later ones of its tag fail too, so sending the failed ones again
keeps their order (docs/use/commands.md).
Trigger: the real redis-py, blocking, on the loopback. One pipeline has a transaction that sets a state and reads 6 MiB, and then a
SET of the next state. The range stalls for 1.6 s. The caller sends again what has failed.
Expected: the last state stays.
Happens: EXEC gets UNKNOWN and the SET gets OK, so the repeat puts the earlier state back.
CONTROL=1: no stall.
"""

import os
import signal
import threading
from typing import Any

import redis

from kit import Cluster, isolate, verdict

isolate()
KEYS = [f"{{a}}{n}" for n in range(6)]
WRITES: list[list[tuple[str, ...]]] = [
    [("MULTI",), ("SET", "{a}state", "open"), ("MGET", *KEYS), ("EXEC",)],
    [("SET", "{a}state", "paid")],
]

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    assert c.conn().pipe([("SET", key, b"s" * (1 << 20)) for key in KEYS]) == [b"OK"] * 6
    client: Any = redis.Redis(port=int(c.routers[0].rpartition(":")[2]), password=c.password)
    client.ping()
    paused = [] if os.environ.get("CONTROL") else ["n1", "n2"]
    c.send(paused, signal.SIGSTOP)
    threading.Timer(1.6, c.send, (paused, signal.SIGCONT)).start()
    left = WRITES
    while left:
        pipeline = client.pipeline(transaction=False)
        [pipeline.execute_command(*words) for write in left for words in write]
        replies = iter(pipeline.execute(raise_on_error=False))
        outcomes = [[next(replies) for _ in write][-1] for write in left]
        print([str(it)[:20] for it in outcomes])
        left = [write for write, it in zip(left, outcomes, strict=True) if isinstance(it, Exception)]
    state = c.conn()("GET", "{a}state")
    verdict(state == b"paid", f"the state is {state!r}")
