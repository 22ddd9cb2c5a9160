"""A node that holds acknowledged writes which its range went on without reports `writes-dropped`, and keeps
them.

Trigger: operators vouch for a disk that has lost a write, which only a dark machine now holds. While that
machine is away its copies are replaced, and the range merges into its lower neighbour. Then it comes back.
Expected: `writes-dropped`, as with CONTROL=1, which leaves out the merge. Happens: the node drops its copy of
the merged range without asking anyone. No alert is raised, `kept` lists nothing, and the only copy of the
write is deleted after `delete_after`.
"""

import os
import time

from kit import Cluster, isolate, now, until, verdict
from kit_old_disks import drop_a_write

isolate()
with Cluster(nodes=4, racks=4, ranges=2, dead_after="3s", balance_moves_per_minute=0) as c:
    dark, status = drop_a_write(c), lambda: c.ask("status")
    until(lambda: status()["under_replicated"] == 0, 40, "the repair")
    if not os.environ.get("CONTROL"):
        c.enact("merge", "key:80000000")
        until(lambda: status()["merges_done"], 90, "the merge")

    c.start(dark)
    start, kinds = now(), lambda: sorted({alert["kind"] for alert in c.ask("alerts")})
    while "writes-dropped" not in kinds() and now() - start < 20:
        time.sleep(0.5)
    kept = c.cli(
        "kept", dark, "--key", next((c.dir / "keys").glob("reader*"), c.dir / "keys" / "observer.key")
    )
    verdict("writes-dropped" in kinds(), f"alerts {kinds()}; kept: {(kept.stdout + kept.stderr).strip()!r}")
