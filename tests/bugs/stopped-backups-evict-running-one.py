"""Stopped backups end the snapshot of a backup that is running, which then fails for good.

Promise: Stopped backups do not stop a backup. Of sixteen backups' snapshots, "the one whose backup ran
longest ago ends".
Trigger: one backup runs, and waits for a slow store. A second job fails again and again, as one does that is
restarted at once when its bucket refuses the parts. Each of its attempts leaves a snapshot.
Expected: the failed attempts' snapshots give way, and the running backup finishes. Happens: a running backup
renews its lease only every 2 s (45 s in a large cluster), by a clock that moves only every 2 s. So it looks
no fresher than attempts that have stopped since, and is ended. It exits 1 with "the backup cannot be
finished".
CONTROL=1: the second job makes only ten attempts.
"""

import os
import subprocess
import threading

import kit_s3 as s3
from kit import BIN, Cluster, isolate, now, until, verdict

isolate()

store_is_fast, waiting, answer = threading.Event(), [], s3.answer
s3.answer = lambda method, name, *rest: (
    (403, b"") if name.startswith("failing") and "/parts/" in name else answer(method, name, *rest)
)
endpoint = s3.serve(
    9000,
    lambda method, path: "/running/parts/" in path and not waiting.append(path) and not store_is_fast.wait(),
)
with Cluster(nodes=3, racks=3, ranges=4, memory="128MiB") as c:
    create = ["backup", "create", "--endpoint", endpoint, "--parallel", 1, "--to"]
    running = c.spawn(
        [BIN / "countersign", *create, "s3://bucket/running", "--dir", c.dir],
        env={**os.environ, **s3.KEYS},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    until(lambda: waiting, 20, "the first upload")
    start, attempts = now(), 10 if os.environ.get("CONTROL") else 100
    for attempt in range(attempts):
        assert c.cli(*create, f"s3://bucket/failing{attempt}", env=s3.KEYS, timeout=30).returncode == 1
    print(f"{attempts} attempts failed in {now() - start:.1f} s")
    store_is_fast.set()
    printed = running.communicate(timeout=60)[0]
    verdict(
        running.returncode == 0,
        f"the running backup exited {running.returncode}: {printed.strip().splitlines()[-1]}",
    )
