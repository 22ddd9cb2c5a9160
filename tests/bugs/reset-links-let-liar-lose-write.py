"""Beside a cut link, a moment's reset of the waiting end's links to approvers lets a liar lose a write.

Promise: a liar loses nothing beside a cut link unless approvers lose one of its ends, or do not answer it within 400 ms.
Trigger: the link between the two honest nodes is cut, and the drill `forked-range` plays their leader. Then the waiting end's
connections to the approvers are reset once, as by a firewall that reloads. They can be opened again at once.
Expected: only one of the two goes on without the other.
Happens: a closed link makes a node forget that approver's word of a rival. With none left it goes on in its next tick.
CONTROL=1: no connection is reset. The drill then never gets to its lie, since it waits for the other end to catch up.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from kit import BIN, Cluster, isolate, until, verdict
from kit_operators import fill

isolate()


def is_alone(c: Cluster, name: str) -> bool:
    log = Path(c.processes[name]["log"]).read_text()
    return log.rfind("without a peer") > log.rfind("peer is back")


def reset_links_to_approvers(c: Cluster, name: str) -> None:
    ports = " or ".join(
        f"dport = :{c.processes[it]['address'].split(':')[1]}" for it in c.named(role="approver")
    )
    links = subprocess.check_output(["ss", "-Htnp", "state", "established", ports], text=True).splitlines()
    own = [it.split()[2].split(":")[1] for it in links if f"pid={c.processes[name]['pid']}," in it]
    sources = " or ".join(f"sport = :{port}" for port in own)
    killed = subprocess.check_output(["ss", "-KHtn", f"( {sources} ) and ( {ports} )"], text=True)
    assert killed, "this kernel cannot reset connections"


with Cluster(nodes=3, racks=3, ranges=3, dead_after="10m", memory="128MiB") as c:
    *honest, liar = c.named(role="node")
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
        c.cut(honest)
        time.sleep(1.6)
        [waiting] = [name for name in honest if not is_alone(c, name)]
        if not os.environ.get("CONTROL"):
            reset_links_to_approvers(c, waiting)
        time.sleep(0.3)
        alone = [name for name in honest if is_alone(c, name)]
        drill.wait(120)
    finally:
        # The drill has started that node again.
        c.processes[liar] = next(
            it for it in json.loads(described.read_text())["processes"] if it["name"] == liar
        )
    print(report := (c.scratch / "drill").read_text())
    lost = report.count("TOOK EFFECT")
    verdict(len(alone) < 2 and not lost, f"{alone} went on, and {lost} of the liar's attempts took effect")
