"""After an epoch that keeps one approver, the three new ones vouch for each other's empty logs and never
catch up.

Promise: "An epoch with one surviving approver restarts the log". `audit` "reads every approver's copy, so
none can cut the log short".

Trigger: the cluster is 40 days old, and its first blocks have been moved off with `countersign archive`.
Three approvers are lost, and operators enact an epoch that keeps a1. The three new approvers start together,
and a1 answers them 2 s later than they answer each other (here it is paused for that long).

Expected: the epoch comes into force within seconds.
What happens: the three stay at block 0 for good, so nothing is ever repaired. `status` says `fresh`, with
height 0 and charter 0, and `audit --since 1d` prints "0 blocks, 0 commands, 0 violations" and exits with 0.

CONTROL=1 does not pause a1, and starts the three 2 s apart.
"""

import os
import signal
import tempfile
import time

from kit import Cluster, isolate, verdict
from kit_log import CONTROL, Dates, enrol_approver, grow_log, holds_within, log, must, status

isolate()

with tempfile.TemporaryDirectory() as folder:
    dates = Dates(folder)
    dates.set("all", -40 * 86400)
    os.environ.update(dates.env("all"))
    with Cluster(nodes=3, racks=3, ranges=4, memory="256MiB") as c:
        grow_log(c, 70)
        dates.set("all", 0)
        grow_log(c, 2)
        for name in c.named(role="approver"):
            c.stop([name], signal.SIGTERM)
            must(
                c.cli(
                    "archive",
                    "--key",
                    c.dir / f"keys/{name}.key",
                    "--charter",
                    c.dir / "charter",
                    "--data-dir",
                    c.dir / "data" / name,
                    "--before",
                    "30d",
                    "--out",
                    c.scratch / f"{name}.archive",
                )
            )
            c.start(name)
            time.sleep(1.5)
        for name in [
            *c.named(role="node"),
            "router1",
        ]:  # In 40 days each has restarted, and forgotten the old blocks.
            c.stop([name], signal.SIGTERM)
            c.start(name)
            time.sleep(1)
        before = c.ask("status")
        lost, new = ["a2", "a3", "a4"], ["a5", "a6", "a7"]
        c.stop(lost)
        time.sleep(1)
        c.enact("epoch", "--retire", *lost, "--add", *[enrol_approver(c, name) for name in new])
        if not CONTROL:
            c.send(["a1"], signal.SIGSTOP)
        for name in new:
            c.start(name)
            time.sleep(2 if CONTROL else 0)
        time.sleep(2)
        c.send(["a1"], signal.SIGCONT)
        resumed = holds_within(lambda: status(c).get("charter", 0) > before["charter"], 45)
        audit, state = c.cli("audit", "--since", "1d"), status(c)
        log("audit --since 1d exits with", audit.returncode, audit.stdout.splitlines()[-1:])
        verdict(
            resumed,
            f"the log was at block {before['log_height']}; status now says { ({name: state.get(name) for name in ('log_height', 'charter', 'fresh')}) }",
        )
