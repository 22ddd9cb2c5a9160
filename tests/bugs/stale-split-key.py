"""A range never splits once the keys below its chosen split point have been deleted.

Promise: A range splits past `range_bytes`.
Trigger: a queue: keys are added at the top and deleted at the bottom. The range passes `range_bytes` while
the log is stopped for a few seconds (two approvers are paused), and its oldest keys are deleted before the
split is ordered.
Expected: the range splits as it goes on growing.
Got: its leader asks again and again for a split at the old key, which the followers refuse, and it grows
without bound.
CONTROL=1 does not pause the approvers.
"""

import os
import signal
import time
from typing import Any

from kit import BIN, OLD, Cluster, isolate, now, until, verdict

isolate()
CONTROL = os.environ.get("CONTROL") == "1"
with Cluster(
    bin_dir=OLD if os.environ.get("OLD") else BIN,
    nodes=3,
    racks=3,
    ranges=1,
    dead_after="2s",
    range_bytes="1MiB",
) as c:
    r = c.conn()
    until(lambda: r("SET", "a", 1) == b"OK", 20, "a write")
    time.sleep(5)  # Leadership settles.

    def add(numbers: Any) -> None:
        for n in numbers:
            until(lambda: r("SET", f"q:{n:06}", os.urandom(20_000)) == b"OK", 20, "a write")

    paused = [] if CONTROL else ["a3", "a4"]
    c.send(paused, signal.SIGSTOP)
    add(range(60))
    time.sleep(3)
    until(lambda: isinstance(r("DEL", *[f"q:{n:06}" for n in range(55)]), int), 20, "the deletes")
    c.send(paused, signal.SIGCONT)
    time.sleep(1)
    before, start, n = c.ask("status")["ranges"], now(), 60
    while now() - start < float(os.environ.get("WAIT", 120)) and c.ask("status")["ranges"] <= before:
        add(range(n, n + 5))
        n += 5
        time.sleep(1)
    ranges = c.ask("status")["ranges"]
    if ranges <= before:
        print(
            c.cli("health").stdout,
            "\n".join(
                line
                for line in c.cli("audit", "--list").stdout.splitlines()
                if "split" in line.lower() or "abandon" in line.lower()
            ),
        )
    verdict(
        ranges > before,
        f"after {now() - start:.0f} s, {(n - 55) * 20_000 / 2**20:.1f} MiB lie in {ranges} ranges, with range_bytes at 1 MiB",
    )
