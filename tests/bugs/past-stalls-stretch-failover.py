"""A node whose stalls are long over makes its ranges wait 15 s for a voter that is cut off from its peers.

Promise: A range that `status` calls whole serves within 2 s of losing any one copy. docs/operate/outages.md gives
400 ms for a peer that is cut off, and 5 s at most just after the node's own failure.
Trigger: a follower keeps stalling for 6 s, and is then well. Seven seconds later `status` calls the range whole,
and `can-stop` allows the other follower. That one is cut off from both nodes, but not from the approvers.
Expected: the two that are left serve within 5 s.
Happens: they fail every write for 15 s. The follower still sits out, for half a minute, and so waits
`SITTING_OUT_WAIT_MS` before it goes on without a peer that approvers still hear.
CONTROL=1 leaves the stalls out.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    nodes = c.named(role="node")
    c.prepare_cuts(nodes)
    client = c.conn()
    until(lambda: client("SET", "balance", 1) == b"OK", 20, "service")
    time.sleep(3)
    stalling, cut_off = [node["name"] for node in c.ask("status")["nodes"] if not node["leaders"]]
    for _ in range(0 if os.environ.get("CONTROL") else 16):
        c.send([stalling], signal.SIGSTOP)
        time.sleep(0.35)
        c.send([stalling], signal.SIGCONT)
        time.sleep(0.03)
    time.sleep(7)
    assert client("SET", "balance", 2) == b"OK"
    assert not c.ask("status")["under_replicated"]
    c.run("can-stop", cut_off)
    print("health:", [problem["code"] for problem in c.ask("health")["problems"]])

    c.cut(*[(cut_off, other) for other in nodes if other != cut_off])
    start, errors = now(), []
    while isinstance(reply := client("SET", "balance", 3), Err) and now() - start < 40:
        errors.append(reply.split()[0])
    verdict(now() - start < 7, f"the range served again after {now() - start:.1f} s, and the errors {errors}")
