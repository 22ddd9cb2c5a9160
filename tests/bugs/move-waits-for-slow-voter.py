"""A move never ends beside a third voter that answers pings but cannot keep up, and that voter is never replaced.

Promise: docs/operate/operating.md: a drain finishes under load. docs/trust/rules.md: a stalled voter leaves in the source's place.
Trigger: each read of one follower's disk takes 100 ms, while a client increments uncached keys.
Another follower is drained.
Expected: the drain ends, as with CONTROL=1, where no disk is slow.
Got: the slow voter has never applied what its leader has, so it never consents to the source's removal. It is neither
silent nor full, so no one calls it stalled. The range stays joint.
"""

import os
import random
import signal
import threading
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict
from kit_faults import faulty_disk

isolate()
KEYS = 60_000
with Cluster(nodes=5, racks=5, ranges=1, dead_after="4s", memory="128MiB", balance_moves_per_minute=0) as c:
    r = c.conn()
    for first in range(0, KEYS, 200):
        sets = [
            ("MSET", f"{{{n}}}:balance", 0, f"{{{n}}}:name", os.urandom(500))
            for n in range(first, first + 200)
        ]
        assert r.pipe(sets) == [b"OK"] * 200
    place = c.ask("locate", "k")
    slow, drained = sorted(set(place["voters"]) - {place["leader"]})
    c.enact("hold", slow, "--for", "1h")
    c.stop([slow], signal.SIGTERM)
    c.start(slow, env=faulty_disk("pread", 100, during=c.scratch / f"{slow}.read", cold=True))
    time.sleep(3)
    until(lambda: not c.ask("status")["under_replicated"], 30, "whole")
    c.enact("hold", slow, "--for", "0s")
    if not os.environ.get("CONTROL"):
        (c.scratch / f"{slow}.read").touch()
    is_over = False

    def client() -> None:
        while not is_over:
            r.pipe([("INCR", f"{{{random.randrange(KEYS)}}}:balance") for _ in range(10)])
            time.sleep(0.1)

    (thread := threading.Thread(target=client)).start()
    time.sleep(3)
    c.enact("drain", drained)
    start = now()
    while drained in (place := c.ask("locate", "k"))["voters"] and now() - start < float(
        os.environ.get("WAIT", 80)
    ):
        time.sleep(1)
    print(c.cli("health").stdout, Path(c.processes[drained]["log"]).read_text().splitlines()[-1])
    is_over = True
    thread.join()
    verdict(
        drained not in place["voters"],
        f"{now() - start:.0f} s into {drained}'s drain beside {slow} (dead_after is 4 s), the range is {place}",
    )
