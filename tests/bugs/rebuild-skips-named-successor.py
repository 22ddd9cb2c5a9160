"""`draft rebuild` silently leaves out a lost node that it was given, if a retired node once had its name.

Promise: docs/operate/operating.md: a rebuild retires the nodes that it is given, and brings back their ranges.
Trigger: n1 was replaced under its own name, and all was repaired. Later n1 is lost under a hold, so it is not called dead.
n2 and n3 are lost too, and operators draft `rebuild n1 n2 n3`.
Expected: R1 refuses until n1 is dead.
Got: the draft takes "n1" for the retired node. It goes through without n1, whose ranges stay down. Or, if n1 shares a range
with both others, it advises to "name it as lost too".
CONTROL=1: n1 was never replaced.
"""

import shutil
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL
from kit_operators import enrol, fill, must, waits

isolate()
with Cluster(
    nodes=6, racks=6, ranges=16, memory="128MiB", dead_after="3s", balance_moves_per_minute=600
) as c:
    keys = [f"key:{i * 42_949_672:08x}" for i in range(100)]
    fill(c.conn(), [(key, "v") for key in keys])
    c.stop(["n1"])
    must(waits(c, 30, "--dead", "n1"))
    must(waits(c, 60))
    if not CONTROL:
        shutil.rmtree(c.processes["n1"]["data_dir"])
        (c.dir / "keys/n1.key").unlink()
        c.enact("replace", "n1", enrol(c, "node", "n1", "r1", 7100))
    c.start("n1")
    nodes = lambda: {node["name"]: node for node in c.ask("status")["nodes"]}
    until(lambda: nodes()["n1"]["copies"] >= 6, 90, "balance")
    must(waits(c, 60))
    c.enact("hold", "n1", "--for", "1h")
    lost = ["n1", "n2", "n3"]
    c.stop(lost)
    must(waits(c, 30, "--dead", "n2", "n3"))
    time.sleep(5)
    said = c.cli("draft", "rebuild", *lost, "--out", c.scratch / "trial").stderr.strip()
    print(said)
    if "n1 is alive" in said:
        verdict(True, "the draft says that n1 is not dead yet")
    if "name it as lost too" in said:
        verdict(False, "the draft asks for n1 to be named, which it was")
    c.enact("rebuild", *lost)
    time.sleep(10)
    served = sum(it == b"v" for it in c.conn().pipe([("GET", key) for key in keys]))
    verdict(
        "n1" not in nodes(),
        f"after `rebuild n1 n2 n3` the members are {list(nodes())}; {served} of 100 keys serve",
    )
