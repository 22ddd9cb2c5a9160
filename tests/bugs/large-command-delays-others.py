"""One client's command of several MiB holds up other clients by no more than 20 ms.

Trigger: one client sends MSETs of 7 MiB, ten a second at most, while another sets a small key in the same range.
Expected: the second client's p99 is within 20 ms of what it was just before.
Got: it waits while each large entry is sent, logged and applied whole.
CONTROL=1 has the first client send small values.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, Conn, isolate, now, verdict
from kit_store import retry

isolate()

SECONDS = 10
value = os.urandom(100 if os.environ.get("CONTROL") else 1 << 20)


def p99_ms(r: Conn) -> float:
    waits, until = [], now() + SECONDS
    while (began := now()) < until:
        assert retry(r, "SET", "small", "v") == b"OK"
        waits.append(now() - began)
        time.sleep(0.01)
    return 1000 * sorted(waits)[len(waits) * 99 // 100]


with Cluster(nodes=3, racks=3, ranges=1) as c, ThreadPoolExecutor(1) as pool:
    small, large = c.conn(), c.conn()
    alone = p99_ms(small)
    probe = pool.submit(p99_ms, small)
    while not probe.done():
        assert retry(large, "MSET", *[word for at in range(7) for word in (f"{{t}}{at}", value)]) == b"OK"
        time.sleep(0.1)
    beside = probe.result()
    verdict(
        beside <= alone + 20, f"p99 was {alone:.0f} ms alone, and {beside:.0f} ms beside the other client"
    )
