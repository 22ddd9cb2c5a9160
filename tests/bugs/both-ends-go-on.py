"""Two nodes go on without each other, and stay so, though both hear a3 and a4, as do all routers.

Promise (outages.md): "approvers let only one go on without the other".
Trigger: sites s1 and s2 are cut apart. For the first 2.5 s n1 also misses a4, and n2 misses a3.
CONTROL=1: only the sites are cut.
"""

import contextlib
import os
import threading
import time
from pathlib import Path

from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, sites=3, routers=3, ranges=6, dead_after="10m", memory="128MiB") as c:
    first, second = ["n1", "a1", "router1"], ["n2", "a2", "router2"]
    c.prepare_cuts(first + second)
    sites = [(a, b) for a in first for b in second]

    def write(key: str) -> None:
        with contextlib.suppress(OSError):
            conn = c.conn(2)
            while True:
                conn("INCR", key)
                time.sleep(0.02)

    def is_without(node: str, peer: str) -> bool:
        lines = [
            it for it in Path(c.processes[node]["log"]).read_text().splitlines() if f'"peer":"{peer}"' in it
        ]
        return bool(lines) and "goes on without" in lines[-1]

    keys = ["a", "z"]
    for key in keys:
        threading.Thread(target=write, args=(key,), daemon=True).start()
    time.sleep(3)
    c.cut(*sites, *([] if os.environ.get("CONTROL") else [("n1", "a4"), ("n2", "a3")]))
    time.sleep(2.5)
    print("both at first:", is_without("n1", "n2") and is_without("n2", "n1"))
    c.cut(*sites)
    time.sleep(10)
    both = is_without("n1", "n2") and is_without("n2", "n1")
    print([(words, c.conn(2)(*words)) for key in keys for words in (("GET", key), ("INCR", key))])
    verdict(not both, f"10 s after the two links returned, both go on alone: {both}")
