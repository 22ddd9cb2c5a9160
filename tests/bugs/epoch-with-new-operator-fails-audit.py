"""After an epoch that keeps a discarded change of operators, `audit` fails for good, and blames every
approver.

Promise (docs/trust/command-log.md): "An epoch keeps the amendments of the blocks that it discards ... and the
operators of the last one sign."
Trigger: a1 is down while one operator is replaced. The other three approvers are lost. Today's operators, the
new one among them, sign an epoch on a1's log.
Expected: `audit` passes the log, which every process follows.
What happens: "VIOLATION: a1 gave block N ... charter 2 is not known here", for each approver, exit 1. No
later block is ever audited.
CONTROL=1: a1 is up while the operator is replaced.
"""

import time

from kit import Cluster, isolate, until, verdict
from kit_forks import replace_operator
from kit_log import CONTROL, enrol_approver, grow_log, log, status

isolate()


with Cluster(nodes=3, racks=3, ranges=4, memory="128MiB") as c:
    until(lambda: status(c).get("log_height"), 20, "a first block")
    time.sleep(1)
    if not CONTROL:
        c.stop(["a1"])
    replace_operator(c, 1)
    time.sleep(2)
    lost, new = ["a2", "a3", "a4"], ["a5", "a6", "a7"]
    left = [name for name in c.processes if name not in lost]
    c.stop([name for name in c.processes if c.runs(name)])
    for name in left:
        c.start(name)
    time.sleep(4)
    c.enact("epoch", "--retire", *lost, "--add", *[enrol_approver(c, name) for name in new])
    for name in new:
        c.start(name)
    until(lambda: status(c).get("charter") == 2 and status(c).get("fresh"), 30, "the epoch's block")
    grow_log(c, 3)
    audit = c.cli("audit")
    log("the log is at block", status(c)["log_height"], audit.stdout, audit.stderr)
    verdict(audit.returncode == 0, f"audit exits with {audit.returncode}")
