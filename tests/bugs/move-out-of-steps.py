"""A move that has used up its steps never ends if one more voter dies, and that voter is never replaced.

Trigger: a range on X, Y and C moves C's copy to D. X and Y die by turns. Each time, the range names the dead
one as the voter that leaves, its nodes crash before they have removed it, and all but the other one start
again. After five such turns, one stays dead. The nodes' log writes are slowed by 80 ms, so that each crash
can be aimed.
Expected: the dead voter is replaced. Got: the range stays joint for good, and needs all of its three other
nodes.
CONTROL=1 has four turns.
"""

import json
import os
import signal
import time
from typing import Any

from kit import Cluster, isolate, now, until, verdict
from kit_faults import faulty_disk

isolate()
TURNS = 4 if os.environ.get("CONTROL") == "1" else 5
with Cluster(nodes=4, racks=4, ranges=1, dead_after="4s", balance_moves_per_minute=0) as c:
    r, nodes = c.conn(), c.named(role="node")
    until(lambda: r("SET", "k", 1) == b"OK", 20, "a write")
    voters = lambda: c.ask("locate", "k")["voters"]
    away, other, leaving = voters()
    logs = {name: open(c.processes[name]["log"]) for name in nodes}
    versions = [0]

    def await_version(wanted: int) -> Any:
        start = now()
        while max(versions) < wanted:
            if now() - start > 40:
                raise TimeoutError(f"set-up: version {wanted}")
            for log in logs.values():
                versions.extend(
                    json.loads(line).get("fields", json.loads(line))["version"]
                    for line in log.readlines()
                    if "membership committed" in line
                )
            time.sleep(0.001)

    slow = faulty_disk("written", 80, "/wal/")
    for name in nodes:
        c.stop([name], signal.SIGTERM)
        c.start(name, env=slow)
        time.sleep(1.5)
    until(lambda: c.ask("status")["under_replicated"] == 0, 30, "whole")
    c.stop([away])
    c.enact("drain", leaving)
    for turn in range(TURNS):
        await_version(3 + turn)
        c.stop([name for name in nodes if name != away])
        away, other = other, away
        for name in nodes:
            if name != away:
                c.start(name, env=slow)
        if leaving not in voters() or len(voters()) != 3 or c.ask("locate", "k")["version"]:
            raise RuntimeError("set-up: a crash came too late")
    start = now()
    while away in voters() and now() - start < 60:
        time.sleep(1)
    place = c.ask("locate", "k")
    print(place, r("SET", "k", 2), c.cli("health").stdout, sep="\n")
    verdict(
        away not in place["voters"],
        f"{now() - start:.0f} s after {away} died (dead_after is 4 s), the voters are {place['voters']}",
    )
