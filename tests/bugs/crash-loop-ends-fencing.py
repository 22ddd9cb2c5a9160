"""After one crash loop in a node's life, a witness's word no longer fences its old disk, and a vouch loses a
write.

Promise: "a witness that names an unknown start fences the copies concerned and is reported, and
no vouch covers it".
Trigger: n1 is restarted 1,030 times, as systemd does in 86 minutes. It then serves as usual. After that, the
steps of `old-disk-vouched`.
Expected: `disk-old`, and the vouch does not cover it, as with CONTROL=1, which leaves out the loop. Happens:
no alert, the vouch covers the disk, and GET returns the value from before an acknowledged SET.
"""

import os
import signal
import time

from kit import Cluster, isolate, until
from kit_old_disks import vouch_for_old_disk

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="1h", memory="128MiB") as c:
    r, approvers = c.conn(), c.named(role="approver")
    whole = lambda: c.ask("status")["under_replicated"] == 0
    assert r("SET", "balance", "old") == b"OK"
    # The jottings lie beside the page, and are replaced through a file that comes and goes.
    files = lambda: (path for path in (c.dir / "run" / "n1").rglob("*") if ".jottings" not in path.name)
    page = lambda: b"".join(path.read_bytes() for path in files() if path.is_file())
    for _ in range(0 if os.environ.get("CONTROL") else 1030):
        c.send(["n1"], signal.SIGTERM)
        while c.runs("n1"):
            time.sleep(0.002)
        seen, child = page(), c.start("n1")
        while page() == seen:
            child = child if child.poll() is None else c.start("n1")
            time.sleep(0.002)
        time.sleep(0.02)
    until(whole, 60, "whole")
    time.sleep(3)
    vouch_for_old_disk(c, r, approvers)
