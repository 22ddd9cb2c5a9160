"""`draft epoch` goes on from block 0, and voids the whole command log, though a kept approver has all of it.

Promise: `--branch` defaults to "the longest", and "two approvers are lost" is mended on the log that is left.
The log is append-only.
Trigger: a4 is down. a2's key is revoked, and then a2 and a3 are lost. a4 comes back on a new disk. Operators
draft an epoch with no --branch and no --allow.
Expected: it goes on from a1's last block, or stops and names `--branch a1`. Happens: it is drafted at block
0, with no slip, and afterwards `audit` has nothing from before the epoch.
CONTROL=1: the amendment revokes a coordinator's key instead.
"""

import os
import re
import shutil
import time

from kit import Cluster, isolate, verdict
from kit_operators import draft, enrol, must

isolate()

with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB") as c:
    c.enact("acknowledge")
    c.stop(["a4"])
    proposal, _ = draft(c, "revoke", "c2" if os.environ.get("CONTROL") else "a2", allow=["approvers"])
    must(c.cli("submit", proposal))
    time.sleep(1)
    c.stop(["a2", "a3"])
    shutil.rmtree(c.processes["a4"]["data_dir"])
    c.start("a4")
    time.sleep(4)
    new = [enrol(c, "approver", f"a{n}", f"control{n}", 7100 + n) for n in (5, 6)]
    done = c.cli("draft", "epoch", "--retire", "a2", "a3", "--add", *new, "--out", c.scratch / "epoch")
    if done.returncode:
        verdict("--branch" in done.stderr, "the draft stops: " + done.stderr)
    block = int(re.findall(r"new epoch after block (\d+)", done.stdout)[0])
    verdict(block >= 2, f"the epoch goes on from block {block}; a1 has two amendments' blocks")
