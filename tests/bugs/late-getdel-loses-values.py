"""A late reply that is the only copy of a value is still sent (docs/use/clients.md).

Trigger: the real blocking redis-py takes six values of 1 MiB with GETDEL, with MULTI and without. The range stalls for 1.5 s.
Got: the router had the values, and answered UNKNOWN in their place. They were deleted.
"""

import signal
import threading
from typing import Any

import redis

from kit import Cluster, isolate, verdict
from kit_operators import fill, patiently

isolate()
KEYS, VALUE = [f"{{a}}{n}" for n in range(6)], b"s" * (1 << 20)

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="512MiB") as c:
    delivered = deleted = 0
    for transaction in (True, False):
        fill(c.conn(), [(key, VALUE) for key in KEYS])
        client: Any = redis.Redis(port=int(c.routers[0].rpartition(":")[2]), password=c.password)
        client.ping()
        pipeline = client.pipeline(transaction=transaction)
        for key in KEYS:
            pipeline.getdel(key)
        c.send(["n1", "n2"], signal.SIGSTOP)
        threading.Timer(1.5, c.send, (["n1", "n2"], signal.SIGCONT)).start()
        try:
            delivered += pipeline.execute(raise_on_error=False).count(VALUE)
        except redis.ResponseError as error:
            print(error)
        deleted += len(KEYS) - patiently(c, 20, "EXISTS", *KEYS)
    verdict(
        delivered == deleted == 2 * len(KEYS), f"{deleted} values were deleted, and {delivered} delivered"
    )
