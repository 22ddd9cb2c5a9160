"""Every key is writable within a second of losing a node, and clients see only a pause.

Trigger: 90 nodes (six racks, at the design's 15 to a rack) are drained and retired, as the guide says. The 12
that stay are not restarted. The cluster is idle and whole. Then one node hangs (SIGSTOP).
Expected: every range takes a write within about a second, as in any cluster of 12 nodes. The script allows
1.5 s.
Got: several seconds. Each node counts the retired ones as silent for as long as it runs, takes that for a
congested network, and adds 20 ms for each beyond 32 to every timeout.
CONTROL=1 restarts the 12 nodes, one at a time, after the retirement.
"""

import os
import signal
import time
from typing import Any

from kit import Cluster, isolate, now, until, verdict

isolate()
GONE, RANGES = int(os.environ.get("GONE", 90)), 1200
with Cluster(nodes=12 + GONE, racks=(12 + GONE) // 3, ranges=RANGES, dead_after="60s", memory="128MiB") as c:
    keys = [f"key:{i * 2**32 // RANGES + 1:08x}" for i in range(RANGES)]
    staying = [name for rack in range(1, 5) for name in c.named(role="node", rack=f"r{rack}")]
    leaving = [name for name in c.named(role="node") if name not in staying]
    r = c.conn()

    def write_all() -> Any:
        start, left, errors = now(), keys, 0
        while left and now() - start < 30:
            left = [
                key for key, reply in zip(left, r.pipe([("SET", key, 1) for key in left])) if reply != b"OK"
            ]
            errors += len(left)
        return now() - start, errors

    def is_whole() -> Any:
        return c.cli("wait", "--within", "1s").returncode == 0

    def enact(*change: object) -> None:
        allow = []
        while True:
            try:
                return c.enact(*change, allow=allow)
            except RuntimeError as error:
                slips = [
                    word.strip("`;,.")
                    for before, word in zip(str(error).split(), str(error).split()[1:])
                    if before.endswith("--allow")
                ]
                if not set(slips) - set(allow):
                    raise
                allow += slips

    write_all()
    enact("drain", *leaving)
    print(f"drained in {until(is_whole, 150, 'the drain'):.0f} s", flush=True)
    enact("retire", *leaving)
    time.sleep(3)
    c.stop([name for name in leaving if c.runs(name)], signal.SIGTERM)
    if os.environ.get("CONTROL"):
        for name in staying:
            c.stop([name], signal.SIGTERM)
            c.start(name)
            time.sleep(1.5)
    time.sleep(10)
    pauses = []
    for name in staying[:9:3]:
        until(is_whole, 60, "a whole cluster")
        until(lambda: write_all()[0] < 0.3, 30, "quick writes")
        leads = next(node["leaders"] for node in c.ask("status")["nodes"] if node["name"] == name)
        c.send([name], signal.SIGSTOP)
        seconds, errors = write_all()
        c.send([name], signal.SIGCONT)
        print(
            f"{name} led {leads} ranges and hung: all were writable after {seconds:.2f} s, with {errors} errors",
            flush=True,
        )
        pauses.append(seconds)
        time.sleep(5)
    verdict(min(pauses) < 1.5, f"the best of three failovers took {min(pauses):.2f} s")
