"""With one approver left whose last block bears a replaced key, an epoch can be drafted but never submitted.

Promise: an epoch with one surviving approver restarts the log. docs/trust/command-log.md: "If only one is
left, and the last block bears a replaced key, `--branch NAME` takes its log on your word."
Trigger: a4 is lost. a2's key is revoked, in a block that a1, a2 and a3 sign. Then a2 and a3 are lost.
Operators draft and sign an epoch with `--branch a1`.
Expected: `submit` takes it, and the log goes on. Happens: "no approver gave a certified map (a1: no other
approver confirms its map ...)", every time. `submit` has no --branch, so the log stays stopped.
CONTROL=1: the amendment revokes a coordinator's key instead.
"""

import os
import time

from kit import Cluster, isolate, verdict
from kit_operators import draft, enrol, waits

isolate()

with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB") as c:
    c.stop(["a4"])
    proposal, _ = draft(c, "revoke", "c2" if os.environ.get("CONTROL") else "a2", allow=["approvers"])
    print("revoke:", c.cli("submit", proposal).stdout)
    time.sleep(1)
    c.stop(["a2", "a3"])
    new = {f"a{n}": enrol(c, "approver", f"a{n}", f"control{n}", 7100 + n) for n in (5, 6, 7)}
    proposal, _ = draft(c, "epoch", "--retire", "a2", "a3", "a4", "--add", *new.values(), "--branch", "a1")
    for _attempt in range(3):
        if (done := c.cli("submit", proposal)).returncode == 0:
            break
        time.sleep(3)
    if done.returncode:
        verdict(False, "submit fails: " + done.stderr)
    for name in new:
        c.start(name)
    verdict(waits(c, 40).returncode == 0, "whether the log goes on")
