"""Docs/storage.md: "A sync or a read hangs for 700 ms: the node says that it is unhealthy, and its ranges
fail over."

Trigger: on the leader, reads of one table hang, as over a bad stretch of the disk, while
another client lists keys that lie in other tables.
Expected: the range fails over within a second or two, as with CONTROL=1, which leaves the other client out.
Happens: any other read counts as progress, so the node stays healthy and goes on leading. The table's keys
cannot be read or changed, and once all 16 threads for lookups hang, nor can any other key that is not cached.
"""

import os
import random
import signal
import threading
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict
from kit_faults import faulty_disk
from kit_tables import readable

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="60s", memory="128MiB") as c:
    r, leader, key = c.conn(), lambda: c.ask("locate", "k")["leader"], lambda n: f"k{n:06}"
    for first in range(0, 20_000, 100):
        assert (
            r.pipe([("SET", key(n), b"<%06d>" % n + os.urandom(1000)) for n in range(first, first + 100)])
            == [b"OK"] * 100
        )
    for name in c.named(role="node"):
        c.stop([name], signal.SIGTERM)
        c.start(name, env=faulty_disk("pread", "hangs", during=c.scratch / f"{name}.read", cold=True))
        until(lambda: c.ask("status")["under_replicated"] == 0 and r("SET", "k", 0) == b"OK", 30, "whole")
        time.sleep(1)
    time.sleep(4)
    victim = leader()
    [table] = [
        it
        for it in (Path(c.processes[victim]["data_dir"]) / "store").glob("*.table")
        if b"<000500>" in readable(it)
    ]
    assert b"<010000>" not in readable(table)

    over = []

    def lister() -> None:
        other = c.conn()
        while not over:
            other("RANGE", key(random.randrange(10_000, 15_000)), "l", "LIMIT", 50)
            time.sleep(0.1)

    if not os.environ.get("CONTROL"):
        threading.Thread(target=lister, daemon=True).start()
    time.sleep(1)
    (c.scratch / f"{victim}.read").write_text(f"/store/{table.name}")
    start, bad, others, n = now(), [], [], 0
    while now() - start < float(os.environ.get("WAIT", 30)):
        bad += r.pipe([("GET", key(500 + 10 * n + it)) for it in range(4)])
        others.append(r("GET", key(10_000 + n)))
        n += 1
        time.sleep(0.5)
    over.append(True)
    failed, failed_others = ([it for it in replies if isinstance(it, Err)] for replies in (bad, others))
    print(f"leader before {victim}, now {leader()}; errors {set(failed + failed_others)}")
    print(c.cli("health").stdout)
    time.sleep(4)
    verdict(
        len(failed) <= 4,
        f"in {now() - start:.0f} s, {len(failed)} of {len(bad)} GETs of that table's keys failed, and {len(failed_others)} of {len(others)} of other tables'",
    )
