"""Listings of long keys and values of many sizes take a node past its `--memory`.

Promise: a node stays within a tenth of its `--memory`.
Trigger: three clients write, read and list such rows, while the tables leave the kernel's page cache.
Expected: no node of --memory 128MiB passes 141 MiB.
Happened: each of the store's threads kept the memory that it had once used.
CONTROL=1 has short keys and small values.
"""

import os
import random
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, isolate, now, verdict
from kit_store import evict, mem, retry

isolate()
MOST = 40 if os.environ.get("CONTROL") else 4000
draw, noise = random.Random(1), os.urandom(1 << 20)
keys = [draw.randbytes(4).hex().encode() + b"k" * draw.choice([0, MOST // 2, MOST]) for _ in range(20_000)]


def value() -> bytes:
    return noise[: int((MOST * 60) ** (draw.random() ** 1.5))]


def load(c: Cluster) -> None:
    conn, end = c.conn(), now() + 60
    while now() < end:
        for _ in range(8):
            conn.pipe([("SET", key, value()) for key in draw.choices(keys, k=30)])
            conn.pipe([("GET", key) for key in draw.choices(keys, k=200)])
            retry(conn, "RANGE", draw.choice(keys), "", "LIMIT", draw.choice([10, 30, 200]))
        for name in c.named(role="node"):
            evict(c.processes[name]["data_dir"])


with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB", dead_after="10m") as c:
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(load, [c] * 3))
    peaks = {name: mem(c, name) for name in c.named(role="node")}
    verdict(max(peaks.values()) <= 141, f"the nodes' peaks were {peaks} MiB")
