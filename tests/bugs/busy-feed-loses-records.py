"""Promise: each write that changes a key appears once in the feed, and missing records give FEEDGONE.

Some clients pipeline INCRs of untagged keys, while others write one key at a time. There is no fault. The feed lacks
acknowledged writes, reports no gap, and verifies.

CONTROL=1 leaves out the pipelines.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, Conn, isolate, now, verdict
from kit_feed import archive_all, feed_address

isolate()
LOADS, SECONDS = 0 if os.environ.get("CONTROL") else 4, 5
SPLITS = os.environ.get("SPLITS", "g {t1} {t2} {t3} {t4} {t5}").split()


def load(conn: Conn, number: int, end: float) -> int:
    count = 0
    while now() < end:
        replies = conn.pipe([("INCR", f"flood{number}:{i}") for i in range(1000)])
        count += sum(isinstance(reply, int) for reply in replies)
        time.sleep(0.01)
    return count


def write(conn: Conn, number: int, end: float) -> list[bytes]:
    keys: list[bytes] = []
    while now() < end:
        keys.append(b"{t%d}%d" % (number, len(keys)))
        assert conn("INCR", keys[-1]) == 1
        time.sleep(0.01)
    return keys


cluster = Cluster(nodes=3, racks=3, feeders=1, memory=os.environ.get("MEMORY", "256MiB"), split_keys="splits")
(cluster.scratch / "splits").write_text("\n".join(SPLITS) + "\n")
with cluster as c, ThreadPoolExecutor(LOADS + 6) as pool:
    archive_all(c)
    end = now() + SECONDS
    writers = [pool.submit(write, c.conn(), number, end) for number in range(6)]
    loads = [pool.submit(load, c.conn(), number, end) for number in range(LOADS)]
    keys, loaded = {key for it in writers for key in it.result()}, sum(it.result() for it in loads)
    archive_all(c)
    time.sleep(2)
    archive_all(c)
    reader = Conn(feed_address(c), c.password)
    fed: list[bytes] = []
    start = b"-"
    # One reply may hold only 32 MiB.
    while page := reader("XRANGE", "feed:", start, "+", "COUNT", 50_000):
        if not isinstance(page, list):
            verdict(False, f"the consumer got {page}")
        fed += [fields[3] for _, fields in page]
        start = b"(" + page[-1][0]
    lacking, lacking_load = len(keys - set(fed)), loaded - sum(key.startswith(b"flood") for key in fed)
    print(f"feed verify exits {c.cli('feed', 'verify', c.dir / 'feed').returncode}; {c.run('alerts')}")
    verdict(
        lacking == lacking_load == 0,
        f"the feed lacks {lacking} of {len(keys)} single writes, and {lacking_load} of {loaded} pipelined ones",
    )
