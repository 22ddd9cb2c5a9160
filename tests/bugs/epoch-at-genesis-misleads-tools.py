"""After an epoch on an approver with an empty disk, a second `submit` says to draft it again, and `wait` never
ends.

Promise: `submit` is safe to repeat, and the guide's steps for an epoch run as they stand.
Trigger: an operator has been replaced. a1 has a new disk, and the other approvers are lost. Operators sign
an epoch, submit it twice, start the new approvers, and `wait`.
Expected: both exit 0. Happens: "a charter N has come into force since this epoch was drafted as charter N;
draft it again", and `wait` says "the approvers have yet to confirm the newest charter" for good, though the
log goes on.
CONTROL=1: a1 keeps its disk.
"""

import os
import shutil
import time

from kit import Cluster, isolate, verdict
from kit_forks import replace_operator
from kit_operators import draft, enrol, must

isolate()

with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB") as c:
    replace_operator(c, 1)
    time.sleep(2)
    lost = ["a2", "a3", "a4"]
    c.stop(list(c.processes))
    if not os.environ.get("CONTROL"):
        shutil.rmtree(c.processes["a1"]["data_dir"])
    for name in [name for name in c.processes if name not in lost]:
        c.start(name)
    time.sleep(3)
    new = {f"a{n}": enrol(c, "approver", f"a{n}", f"control{n}", 7100 + n) for n in (5, 6, 7)}
    proposal, _ = draft(c, "epoch", "--retire", *lost, "--add", *new.values(), allow=["discard"])
    must(c.cli("submit", proposal, "--allow", "discard"))
    again = c.cli("submit", proposal, "--allow", "discard")
    waiting = c.spawn([c.bin / "countersign", "wait", "--within", "25s", "--dir", c.dir])
    time.sleep(3)
    for name in new:
        c.start(name)
    code, later = waiting.wait(), c.cli("wait", "--within", "10s").returncode
    verdict(
        again.returncode == code == 0,
        f"the second submit exits {again.returncode} ({again.stderr.strip()}); wait {code}; a new wait {later}",
    )
