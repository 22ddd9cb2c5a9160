"""After a promotion is interrupted, no follower ever goes on. The standby can only be promoted, or made anew.

Promise: "A follower waits while a promotion runs, and goes on if that fails" (docs/operate/feed.md).
Trigger: an operator calls a promotion off with Ctrl-C, while it replays a backlog and before it has decided anything.
Happens: the ranges keep its run, which has no lease. Every follower, a new one too, waits for it for ever.
CONTROL=1: no promotion is begun.
"""

import os
import signal
import subprocess
import time
from typing import Any

from kit import BIN, Cluster, Err, isolate, verdict
from kit_feed import archive_all, make_standby

isolate()
SMALL: dict[str, Any] = {"nodes": 3, "racks": 3, "ranges": 2, "memory": "256MiB"}

with Cluster(**SMALL, feeders=1) as first, Cluster(**SMALL, port=6500, base_port=7500) as c:
    options, client = make_standby(first, c), first.conn()
    for _ in range(3):
        assert client("INCR", "backlog") > 0
        archive_all(first)
    if not os.environ.get("CONTROL"):
        # A slow store: one beat takes long to read.
        newest = max(path for path in (first.dir / "feed/beats").rglob("*") if path.is_file())
        slow = newest.with_name(f"{int(newest.name) - 1:03}")
        stored = slow.read_bytes()
        slow.unlink()
        os.mkfifo(slow)
        promotion = c.spawn([BIN / "countersign", "standby", "promote", "--allow=unfenced", *options])
        time.sleep(3)
        promotion.send_signal(signal.SIGINT)
        assert promotion.wait(10) != 0
        slow.unlink()
        slow.write_bytes(stored)
    assert isinstance(c.conn()("GET", "backlog"), Err)
    reached = lambda: [line for line in c.run("status").splitlines() if line.startswith("STANDBY")]
    before = reached()
    follower = c.spawn([BIN / "countersign", "standby", "follow", *options], stderr=subprocess.STDOUT)
    for _ in range(25):
        client("INCR", "later")
        time.sleep(1)
    verdict(reached() != before, f"25 s into a new follower's run: {reached()}, and before it: {before}")
