"""A returning voter runs the entries that it missed, so it serves within 2 s even with another voter down.

Trigger: the leader's disk stalls for a moment, in which its followers commit three writes, and its process is
killed. 20 MiB are written while it is away, far below `range_bytes`. Then another voter dies, and the first
starts again.
Expected: it catches up from stored entries and the range serves at once, as with CONTROL=1, where the disk is
sound. Happens: the leader had told its followers that every voter held those three writes, without counting
itself, so they stored only later ones. It needs an image, which needs both others, so the range is down for
`dead_after` (60 s by default, 20 s here) and then takes a single source.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict
from kit_faults import faulty_disk

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="20s", memory="128MiB") as c:
    flag = c.scratch / "slow"
    leads = lambda name: any(node["name"] == name and node["leaders"] for node in c.ask("status")["nodes"])
    r = c.conn()
    assert r("SET", "balance", 0) == b"OK"
    leader = c.ask("locate", "balance")["leader"]
    dark = next(name for name in c.named(role="node") if name != leader)
    c.stop([leader], signal.SIGTERM)
    c.start(leader, env=faulty_disk("pwrite", "hangs", "/wal/", during=flag))
    time.sleep(3)
    until(lambda: c.ask("status")["under_replicated"] == 0 and leads(leader), 30, "the usual leader")

    if not os.environ.get("CONTROL"):
        flag.touch()
    assert [r("INCR", "balance") for _ in range(3)] == [1, 2, 3]
    time.sleep(0.05)
    c.stop([leader])
    for i in range(80):
        until(lambda: r("SET", f"bulk:{i}", os.urandom(256 << 10)) == b"OK", 10, "a write")
    c.stop([dark])
    c.start(leader)

    start = now()
    until(lambda: r("GET", "balance") == b"3", 60, "an answer")
    waited, images = now() - start, Path(c.processes[leader]["log"]).read_text().count("image begun")
    time.sleep(1)
    verdict(
        waited < 8 and not images,
        f"served {waited:.1f} s after the start; images: {images}; alerts {sorted({a['kind'] for a in c.ask('alerts')})}",
    )
