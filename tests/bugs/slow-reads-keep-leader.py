"""A leader whose disk reads slowly goes on leading, while its clients' requests fail.

Promise: docs/internals/architecture.md: a node hands over all its ranges "when requests have lately waited there for 10 ms on
average, and four times as long as at its peers".
Trigger: each read of the leader's disk takes 300 ms, as on a failing or throttled disk, while clients
read 200 uncached keys a second and write a few.
Expected: it goes on probation, and the two sound voters serve, as when its syncs are that slow (CONTROL=1).
Got: a node's cost counts its event loop and its log's syncs, but no read. No one read takes 700 ms, so it is healthy too.
SLOW_MS sets the time, and FOLLOWER=0 or 1 slows a follower instead.
"""

import os
import random
import signal
import statistics
import threading
import time

from kit import Cluster, Err, isolate, now, until, verdict
from kit_faults import faulty_disk

isolate()
KEYS = 100_000
with Cluster(nodes=3, racks=3, ranges=1, dead_after="10s", memory="128MiB") as c:
    r = c.conn()
    for first in range(0, KEYS, 200):
        assert (
            r.pipe([("SET", f"k{n}", os.urandom(1000)) for n in range(first, first + 200)]) == [b"OK"] * 200
        )
    for name in c.named(role="node"):
        c.stop([name], signal.SIGTERM)
        c.start(
            name,
            env=faulty_disk(
                "fdatasync" if os.environ.get("CONTROL") else "pread",
                int(os.environ.get("SLOW_MS", "300")),
                during=c.scratch / f"{name}.slow",
                cold=True,
            ),
        )
        until(lambda: c.ask("status")["under_replicated"] == 0 and r("SET", "k", 0) == b"OK", 30, "whole")
        time.sleep(1)
    time.sleep(10)
    victim = c.ask("locate", "k")["leader"]
    if os.environ.get("FOLLOWER"):
        victim = sorted(set(c.named(role="node")) - {victim})[int(os.environ["FOLLOWER"])]
    (c.scratch / f"{victim}.slow").touch()
    start, seen = now(), []

    def client() -> None:
        conn = c.conn()
        while (sent := now()) - start < 45:
            key = f"k{random.randrange(KEYS)}"
            reply = conn("GET", key) if random.random() < 0.9 else conn("SET", key, "v")
            if sent - start > 15:
                seen.append((now() - sent, isinstance(reply, Err)))
            time.sleep(max(0, random.uniform(0.5, 1.5) - (now() - sent)))

    clients = [threading.Thread(target=client) for _ in range(200)]
    for it in clients:
        it.start()
    time.sleep(42)
    leader = c.ask("locate", "k")["leader"]
    print(c.cli("health").stdout)
    for it in clients:
        it.join()
    median, failed = statistics.median(took for took, _ in seen), sum(has_failed for _, has_failed in seen)
    verdict(
        median < 0.1 and not failed,
        f"from 15 to 45 s after {victim} grew slow, {failed} of {len(seen)} requests failed, "
        f"and the median took {1000 * median:.0f} ms; {leader} leads",
    )
