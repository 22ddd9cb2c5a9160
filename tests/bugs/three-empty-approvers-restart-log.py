"""After an archive, three approvers on empty disks begin the log again at block 1. `audit` passes it.

Promise: an approver with an empty disk "fetches the log". `audit` "reads every approver's copy, so none can
cut the log short".
Trigger: the cluster is 40 days old, and its first blocks are archived. a2, a3 and a4 start together on empty
folders, with the current charter file, which is the manual's step for approvers that have been away for too
long. a1 is up and has the log (it answers 2 s late here).
Expected: they take a1's checkpoint, or wait.
What happens: they certify a new block 1 under charter 0. `audit` prints "4 blocks, 0 commands, 0 violations"
and exits 0, no fork is reported, and at times `health` says to treat a1's key as stolen: the one approver
that has the real log.
CONTROL=1: nothing is archived, and a1 answers at once.
"""

import os
import shutil
import signal
import tempfile
import time

from kit import Cluster, isolate, verdict
from kit_log import CONTROL, Dates, alerts, grow_log, log, must, status

isolate()

with tempfile.TemporaryDirectory() as folder:
    dates = Dates(folder)
    dates.set("all", -40 * 86400)
    os.environ.update(dates.env("all"))
    with Cluster(nodes=3, racks=3, ranges=4, memory="128MiB") as c:
        grow_log(c, 70)
        dates.set("all", 0)
        grow_log(c, 2)
        for name in [] if CONTROL else c.named(role="approver"):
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
            "c1",
            "c2",
        ]:  # In 40 days each has restarted, and forgotten the old blocks.
            c.stop([name], signal.SIGTERM)
            c.start(name)
            time.sleep(1)
        before, lost = c.ask("status"), ["a2", "a3", "a4"]
        c.stop(lost)
        late = [] if CONTROL or os.environ.get("NO_PAUSE") else ["a1"]
        c.send(late, signal.SIGSTOP)
        for name in lost:
            shutil.rmtree(c.dir / "data" / name)
        for name in lost:
            c.start(name)
        time.sleep(2)
        c.send(late, signal.SIGCONT)
        time.sleep(20)
        audit, state = c.cli("audit"), status(c)
        log(
            "audit exits with",
            audit.returncode,
            audit.stdout.splitlines()[-1:],
            "accused:",
            [a[:2] for a in alerts(c) if a[0] in ("uncertified-chain", "fork")],
        )
        verdict(
            state["log_height"] >= before["log_height"],
            f"the log was at block {before['log_height']}; status now says { ({name: state.get(name) for name in ('log_height', 'charter', 'fresh', 'forked')}) }",
        )
