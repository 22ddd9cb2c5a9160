"""An epoch that replaces all four approvers takes effect, but operators never get its charter file, so
nothing can go on.

Promise: "Keep one old approver, or copy its data folder to a new one. [...] If no approver keeps its key,
restart the other processes with the new charter file" (docs/trust/command-log.md). `submit` updates the charter
file, and is safe to repeat.

Trigger: `draft epoch --retire a1 a2 a3 a4 --add ...`, as after a theft of all their keys; sign; submit. Then
the manual's steps: copy a1's folder to a5, start the new approvers, and restart the rest.

Expected: the log goes on under the new charter (or the draft is refused, and the old log goes on).
What happens: the old approvers take the epoch and stop the log. `submit` exits with 1 and does not write the
charter file, and nor does `charter --fetch`: both first want an answer from a new approver, which cannot
start without that file. `status`, `alerts`, `audit` and `draft` fail in the same way from then on, also after
restarts.

CONTROL=1 keeps a1.
"""

import shutil
import signal

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, enrol_approver, holds_within, log, prepare, status

isolate()

with Cluster(nodes=3, racks=3, ranges=4, memory="256MiB") as c:
    until(lambda: status(c).get("log_height"), 20, "a first block")
    old = ["a1", "a2", "a3", "a4"][CONTROL:]
    new = ["a5", "a6", "a7", "a8"][CONTROL:]
    change = ["epoch", "--retire", *old, "--add", *[enrol_approver(c, name) for name in new]]
    if c.cli("draft", *change).returncode:
        verdict(status(c).get("fresh"), "the draft was refused")
    proposal = prepare(c, *change)
    for step in (["submit", proposal], ["submit", proposal], ["charter", "--fetch"]):
        done = c.cli(*step)
        log(step[0], "exits with", done.returncode, done.stderr[:110].strip())
    log("the charter file has charter", c.ask("charter")["charter"]["number"])
    others = [*c.named(role="node"), "c1", "c2", "router1"]
    c.stop([name for name in old + others if c.runs(name)], signal.SIGTERM)
    if not CONTROL:
        shutil.copytree(c.dir / "data/a1", c.dir / "data/a5")
        c.cli(
            "adopt",
            "--key",
            c.dir / "keys/a5.key",
            "--charter",
            c.dir / "charter",
            "--data-dir",
            c.dir / "data/a5",
        )
    for name in new + others:
        c.start(name)
    resumed = holds_within(lambda: status(c).get("charter") == 1 and status(c).get("fresh"), 25)
    log({name: (c.scratch / f"{name}.stderr").read_text()[-130:] for name in new if not c.runs(name)})
    verdict(resumed, f"the epoch is {'' if resumed else 'not '}in force")
