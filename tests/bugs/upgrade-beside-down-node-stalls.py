"""An upgrade from 0.3.0 by the changelog's steps, while one node is down, stops that node's ranges, and
`draft vouch` is refused.

Promise: A cluster that is stopped with SIGTERM and upgraded opens whole, also beside a down voter, and one
`draft vouch` ends any wait for a silent node.
Trigger: n3 is down, and the cluster serves. Step 6 says "Stop every process with SIGTERM", in no order. The
approvers are stopped eight seconds before the nodes. (0.3.0 then writes no record of a clean stop. A SIGKILL
of the nodes has the same effect.)
Expected: the keys are served again, at once or after the `draft vouch` that `status` and `health` ask for.
Happens: every key gets TRYAGAIN for good. `draft vouch` says to sign `draft upgrade` first. `draft upgrade`
says to start or retire n3. `draft retire n3` is refused with three nodes. 0.3.0 refuses the folders by now,
so there is no way back either.
CONTROL=1: the nodes are stopped first.
"""

import os
import signal
import time
from typing import Any

from kit import BIN, OLD, Cluster, isolate, now, verdict

isolate()

with Cluster(bin_dir=OLD, nodes=3, racks=3, ranges=2, memory="128MiB") as c:

    def serves(seconds: float) -> Any:
        end = now() + seconds
        while now() < end:
            try:
                if (reply := c.conn()("GET", "{alice}balance")) == b"70":
                    return True
            except OSError as error:
                reply = error
            time.sleep(0.3)
        print("GET:", reply)

    assert c.conn()("SET", "{alice}balance", 70) == b"OK"
    time.sleep(2)
    c.stop(["n3"])
    assert serves(10)

    nodes, others = ["n1", "n2"], [name for name in c.processes if name not in c.named(role="node")]
    first, second = (nodes, others) if os.environ.get("CONTROL") else (others, nodes)
    c.stop(first, signal.SIGTERM)
    time.sleep(8)
    c.stop(second, signal.SIGTERM)
    c.bin = BIN
    for name in others + nodes:
        c.start(name, *(["--run-dir", c.dir / "run" / name] if name in nodes else []))

    if serves(20):
        verdict(True, "the upgraded cluster serves")
    print(*[line for line in c.cli("status").stdout.splitlines() if line.startswith("WAITING")], sep="\n")
    for change in [
        ("vouch",),
        ("upgrade", "--purger", "router1"),
        ("retire", "n3"),
        ("upgrade", "--purger", "router1"),
        ("vouch",),
    ]:
        try:
            c.enact(*change)
            print("draft", *change, "was enacted")
        except RuntimeError as error:
            print("draft", *change, "->", str(error).strip())
    verdict(bool(serves(15)), "whether the keys are served after every step that the tools advise")
