"""A snapshot pauses writes for 250 ms at most, reads never pause, and every command is served.

Trigger: three idle nodes with 36,000 ranges, and one SNAPSHOT CREATE. No fault, and one client that sends 50
requests a second.
Expected: requests are served as before. The script allows a second for each, and no failure.
Got: each range with an open snapshot has two voters sign a tick of its clock every 2 s, with no pacing,
whether or not it changes. That takes about 60 us a second for each copy, so the nodes' loops are saturated
for as long as the snapshot is open.
CONTROL=1 makes no snapshot.
"""

import os
import time
from pathlib import Path
from typing import Any

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
RANGES = int(os.environ.get("RANGES", 36000))
with Cluster(nodes=3, racks=3, ranges=RANGES, dead_after="60s") as c:
    r, nodes = c.conn(timeout=60), c.named(role="node")
    cpu = lambda: (
        sum(
            sum(
                map(
                    int,
                    Path(f"/proc/{c.processes[name]['pid']}/stat")
                    .read_text()
                    .rpartition(")")[2]
                    .split()[11:13],
                )
            )
            for name in nodes
        )
        / 300
    )

    def look(what: str, seconds: float) -> Any:
        used, start, waits, failed = cpu(), now(), [], []
        while now() - start < seconds:
            sent, key = now(), f"key:{os.urandom(4).hex()}"
            reply = r(*(("SET", key, 1) if len(waits) % 2 else ("GET", key)))
            waits.append(now() - sent)
            failed += [reply] * isinstance(reply, Err)
            time.sleep(0.02)
        waits.sort()
        print(
            f"{what}: {(cpu() - used) / (now() - start):.2f} cores a node; {len(waits)} requests, {len(failed)} failed, median "
            f"{waits[len(waits) // 2]:.3f} s, slowest {waits[-1]:.3f} s; {c.ask('status')['under_replicated']} ranges short",
            failed[:1],
            flush=True,
        )
        return not failed and waits[-1] < 1

    time.sleep(5)
    until(lambda: look("before", 4), 40, "a calm cluster")
    if not os.environ.get("CONTROL"):
        until(lambda: not isinstance(r("SNAPSHOT", "CREATE"), Err), 30, "a snapshot")
    results = [look("after", 10) for _ in range(4)]
    verdict(
        sum(results) >= 3,
        f"{results.count(False)} of 4 periods of 10 s had a request that failed or took over a second",
    )
