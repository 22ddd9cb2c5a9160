"""A node with one unreadable sector exits and restarts for ever, and is never replaced.

Promise: docs/internals/architecture.md: a lost node is declared dead after `dead_after`, and repaired with no operator.
Trigger: one sector of one table gives EIO, and a client reads a key in it a few times a second. The node
is restarted 5 s after each exit, as by deploy/systemd/countersign-node@.service.
Expected: the table is salvaged and its range fetched again, or the node's copies are replaced.
Got: each start sends a heartbeat before it meets the sector again, so the node is never silent for `dead_after`, and
never dies or counts as stalled. All its ranges run on two copies for good.
CONTROL=1 does not restart the node.
"""

import contextlib
import os
import signal
import threading
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict
from kit_faults import bad_sector
from kit_tables import readable

isolate()
with Cluster(nodes=5, racks=5, ranges=8, dead_after="10s", memory="128MiB", balance_moves_per_minute=0) as c:
    r = c.conn()

    def key(n: int) -> str:
        return f"key:{n * 2**32 // 20_000:08x}"

    for first in range(0, 20_000, 100):
        sets = [("SET", key(n), b"<%06d>" % n + os.urandom(1000)) for n in range(first, first + 100)]
        assert r.pipe(sets) == [b"OK"] * 100
    time.sleep(3)
    victim = c.ask("locate", key(500))["leader"]
    c.stop([victim], signal.SIGTERM)
    tables = (Path(c.processes[victim]["data_dir"]) / "store").glob("*.table")
    [(table, at)] = [(it, at) for it in tables if (at := readable(it).find(b"<000500>")) >= 0]
    environment = bad_sector(table, at)
    lives: list[float] = []

    def supervise() -> None:
        while not lives or not os.environ.get("CONTROL"):
            began = now()
            if c.start(victim, env=environment).wait() < 0:
                return
            lives.append(now() - began)
            time.sleep(5)

    def read() -> None:
        other = c.conn()
        with contextlib.suppress(ConnectionError):
            while True:
                other("GET", key(500))
                time.sleep(0.2)

    threading.Thread(target=supervise, daemon=True).start()
    threading.Thread(target=read, daemon=True).start()
    until(lambda: lives, 30, "the first exit")
    start, whole_since = now(), now()
    while now() - start < float(os.environ.get("WAIT", 70)) and now() - whole_since < 12:
        if c.ask("status")["under_replicated"]:
            whole_since = now()
        time.sleep(0.3)
    is_whole, status = now() - whole_since >= 12, c.ask("status")
    print(c.cli("health").stdout, (c.scratch / f"{victim}.stderr").read_text()[-200:], sep="")
    verdict(
        is_whole,
        f"in {now() - start:.0f} s (dead_after is 10 s) {victim} exited {len(lives)} times, and ran for {sum(lives):.1f} s; "
        f"{status['under_replicated']} ranges are short of copies, and {status['moves_done']} moves were made",
    )
