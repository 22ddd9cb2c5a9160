"""`can-stop` lets an approver go while two of the other three cannot hear each other, and repair then stops.

Promise: `can-stop` succeeds only if three approvers are left (O1), which is what repair needs.
Trigger: the link between a1 and a2 is cut. `health` is ok, and `can-stop a3` says "safe to stop".
Happens: once a3 is stopped, `health` says `no-quorum`, and a lost node is neither declared dead nor repaired around.
CONTROL=1: no link is cut.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=4, racks=4, ranges=4, memory="128MiB", dead_after="2s") as c:
    c.prepare_cuts(["a1", "a2"])
    if not os.environ.get("CONTROL"):
        c.cut(("a1", "a2"))
    time.sleep(10)
    before = c.cli("health").returncode
    if c.cli("can-stop", "a3").returncode:
        verdict(True, "can-stop refuses")
    c.stop(["a3"], signal.SIGTERM)
    time.sleep(10)
    codes = [problem["code"] for problem in c.ask("health")["problems"]]
    c.stop(["n1"])
    is_repaired = all(
        c.cli("wait", *more, "--within", "20s").returncode == 0 for more in (("--dead", "n1"), ())
    )
    verdict(
        is_repaired and "no-quorum" not in codes,
        f"health exited {before}, and can-stop 0. Then health lists {codes}. n1 is repaired around: {is_repaired}",
    )
