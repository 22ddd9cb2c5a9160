"""A disk put back from a backup is found old (`disk-old`), and `draft vouch` never covers it.

Trigger: a node is stopped and backed up, and started again while the approvers are down, which is allowed. Its
fellow voters record that start. It acknowledges writes, and is later put back from the backup, with one voter
down.
Expected (docs/operate/outages.md): a witness names a start that the disk does not know, so the node reports
`disk-old` and waits for every voter, whatever operators sign. CONTROL=1 keeps the approvers up, and that is
what happens. Happens: the witness's answer only withholds the proof. `status` shows WAITING, `health` advises
a vouch, no alert says that the disk is old, the vouch covers it, and GET returns the value from before an
acknowledged SET.
"""

import os
import time

from kit import Cluster, isolate
from kit_old_disks import vouch_for_old_disk

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="60s") as c:
    r, approvers = c.conn(), [] if os.environ.get("CONTROL") else c.named(role="approver")
    assert r("SET", "balance", "old") == b"OK"
    time.sleep(1)
    vouch_for_old_disk(c, r, approvers)
