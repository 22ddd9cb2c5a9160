"""One lying node serves an old value and loses an acknowledged write, while its two peers cannot hear each other.

Promise: a write is never lost while at most one copy of its range fails. A cut link is no failed copy.
Trigger: the link between the two honest nodes is cut. The drill `forked-range` plays their leader. It has one of them
confirm a write, and the other the old value and then another write in its place.
Expected: only one of the two goes on without the other, so none of that takes effect.
Happens: both go on, and both attempts take effect.
CONTROL=1: the link is not cut.
"""

import json
import os
import subprocess
import time

from kit import BIN, Cluster, isolate, until, verdict
from kit_operators import fill

isolate()

with Cluster(nodes=3, racks=3, ranges=3, dead_after="10m", memory="128MiB") as c:
    *honest, liar = nodes = c.named(role="node")
    described = c.dir / "cluster.json"
    c.prepare_cuts(honest)
    described.write_text(
        json.dumps({**json.loads(described.read_text()), "processes": [*c.processes.values()]})
    )
    fill(c.conn(), [("a", 1)])
    time.sleep(6)
    drill = c.spawn(
        [BIN / "countersign-drill", "forked-range", "--dir", c.dir, "--no-load", "--patience", "20s"],
        stdout=(c.scratch / "drill").open("w"),
        stderr=subprocess.STDOUT,
    )
    try:
        until(lambda: not c.runs(liar), 20, "the drill to take the node's place")
        # The drill begins only in a healthy cluster, which one with a cut link is not. Then it reads a router's key.
        key = c.dir / "keys" / f"{c.named(role='router')[0]}.key"
        kept = key.rename(c.scratch / "key")
        os.mkfifo(key, 0o600)
        with key.open("wb") as pipe:
            if not os.environ.get("CONTROL"):
                c.cut(honest)
            pipe.write(kept.read_bytes())
            kept.rename(key)
        drill.wait(120)
    finally:
        # The drill has started that node again.
        c.processes[liar] = next(
            it for it in json.loads(described.read_text())["processes"] if it["name"] == liar
        )
    print(report := (c.scratch / "drill").read_text())
    assert "TOOK EFFECT" in report or report.count("no effect") >= 2, "the drill could not tell its lie"
    verdict("TOOK EFFECT" not in report, f"{report.count('TOOK EFFECT')} of the liar's attempts took effect")
