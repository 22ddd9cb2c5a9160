"""A node that was away for an hour after an epoch never learns of it, and stays dead.

Promise: a process that has missed a lapsed epoch takes it "from two approvers or two nodes" (docs/trust/command-log.md), and
returning nodes are revived.
Trigger: operators replace three approvers by an epoch, and the log goes on while they sign. n4 stops before they submit, and
returns with the charter file that it had, once the epoch has lapsed. The draft's date is put back so as not to wait an hour. The
other nodes restart meanwhile, in place of the six hours after which they forget the blocks of that time.
Expected: n4 learns the epoch from the nodes, and is revived.
Got: only a1 announces it, so n4 stays on the discarded branch. `rival-head` advises treating its key as stolen.
CONTROL=1: the epoch has not lapsed.
"""

import glob
import shutil
import signal
import time

from kit import Cluster, isolate, now, until, verdict
from kit_log import CONTROL, Dates, alerts, enrol_approver, holds_within, must, status
from kit_operators import waits

isolate()
with Cluster(nodes=4, racks=4, ranges=8, memory="128MiB") as c:
    until(lambda: status(c).get("log_height"), 20, "a first block")
    time.sleep(2)
    old = shutil.copy(c.dir / "charter", c.scratch / "old-charter")
    dates, proposal, lapses = Dates(c.scratch), c.scratch / "epoch", now() + 32
    dates.set("desk", 0 if CONTROL else 30 - 3_600)
    lost, new = ["a2", "a3", "a4"], ["a5", "a6", "a7"]
    change = ["epoch", "--retire", *lost, "--add", *[enrol_approver(c, name) for name in new]]
    must(c.cli("draft", *change, "--out", proposal, env=dates.env("desk")))
    for key in sorted(glob.glob(f"{c.dir}/keys/op*"))[:2]:
        must(c.cli("sign", proposal, "--charter", c.dir / "charter", "--key", key))
    c.enact("split", "m")
    time.sleep(2)
    c.stop(["n4"], signal.SIGTERM)
    must(c.cli("submit", proposal, "--allow", "discard"))
    c.stop([name for name in lost if c.runs(name)])
    for name in new:
        c.start(name)
    until(lambda: status(c).get("fresh"), 30, "the epoch's block")
    must(waits(c, 60, "--dead", "n4"))
    must(waits(c, 90))
    for name in ["n1", "n2", "n3"]:
        c.stop([name], signal.SIGTERM)
        c.start(name)
        must(waits(c, 60))
    time.sleep(max(0, lapses - now()))
    argv = c.processes["n4"]["argv"]
    argv[argv.index("--charter") + 1] = old
    c.start("n4")
    state = lambda: next(node["state"] for node in c.ask("status")["nodes"] if node["name"] == "n4")
    is_back = holds_within(lambda: state() == "live", 40)
    print(*[alert for alert in alerts(c) if "n4" in str(alert)], sep="\n")
    verdict(is_back, f"n4 is {state()}")
