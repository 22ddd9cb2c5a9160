"""`draft vouch` fails at once while the approvers are starting, where other drafts wait.

Promise: docs/operate/outages.md: after a power cut, `draft vouch` ends the wait of ranges that have no proof.
Trigger: every approver has just restarted, and one node is dark, so that they go on listening for it.
Expected: the draft waits for them, and then says whether any range needs it.
Happens: "the approvers have just started or resumed".
CONTROL=1 drafts once `status` has answered.
"""

import os

from kit import Cluster, isolate, verdict

isolate()
with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    approvers = c.named(role="approver")
    c.stop([*approvers, "n3"])
    for name in approvers:
        c.start(name)
    if os.environ.get("CONTROL"):
        c.cli("status")
    said = c.cli("draft", "vouch", "--out", c.scratch / "vouch").stderr.strip()
    verdict("just started" not in said, said)
