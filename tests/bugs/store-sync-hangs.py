"""Docs/storage.md: "A sync or a read hangs for 700 ms: the node says that it is unhealthy, and its ranges
fail over."

Trigger: on one node, syncs in `store/` hang (a preloaded delay), while those of `wal/` go on.
Expected: its ranges fail over, as with CONTROL=1, where the syncs of `wal/` hang in their place. Happens:
once its buffer has filled, the node refuses every write, and goes on leading.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, now, until, verdict
from kit_faults import faulty_disk

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="60s", memory="128MiB") as c:
    r, leader = c.conn(), lambda: c.ask("locate", "k")["leader"]
    for name in c.named(role="node"):
        c.stop([name], signal.SIGTERM)
        c.start(name, env=faulty_disk("fsync fdatasync", "hangs", during=c.scratch / f"{name}.sync"))
        until(lambda: c.ask("status")["under_replicated"] == 0 and r("SET", "k", 0) == b"OK", 30, "whole")
        time.sleep(1)
    time.sleep(4)
    victim = leader()
    (c.scratch / f"{victim}.sync").write_text("/wal/000" if os.environ.get("CONTROL") else "/store")
    start = now()
    for n in range(400):  # 20 MB
        if isinstance(reply := r("SET", f"k{n}", os.urandom(50_000)), Err):
            print(f"after {now() - start:.1f} s and {n} writes: {reply}")
            break
    start, replies = now(), []
    while now() - start < float(os.environ.get("WAIT", 30)):
        replies.append(r("SET", "k", 1))
        time.sleep(0.1)
    failed = [it for it in replies if it != b"OK"]
    print(f"leader before {victim}, now {leader()}; last reply {replies[-1]!r}")
    print(c.cli("health").stdout, c.cli("status").stdout)
    verdict(
        len(failed) <= 1,
        f"{len(failed)} of {len(replies)} small writes failed in the {now() - start:.0f} s after that",
    )
