"""An epoch on an approver's log that is behind brings a revoked key back, and no step says so.

Promise: a revoked key "opens nothing"; `draft` and `sign` show what would change.

Trigger: a1 is down while operators revoke router2's key. A power cut then takes the other three approvers for
good. The rest start again, and operators enact an epoch as the guide says. Their charter file holds the
revocation.

Expected: router2's key stays void.
What happens: the review lists only the approvers ("charter 0 -> 2"), and router2's old key reads and writes
again.

CONTROL=1 keeps a1 up during the revocation.
"""

import shutil
import time
from typing import Any

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, enrol_approver, holds_within, status

isolate()

with Cluster(nodes=3, racks=3, ranges=4, memory="256MiB", routers=2) as c:
    until(lambda: status(c).get("log_height"), 20, "a first block")
    assert c.conn()("SET", "secret", "42") == b"OK"
    old_charter = shutil.copy(c.dir / "charter", c.scratch / "old-charter")
    if not CONTROL:
        c.stop(["a1"])
    c.enact("revoke", "router2")
    time.sleep(3)
    left = [*c.named(role="node"), "c1", "c2", "router1"]
    c.stop([name for name in c.processes if c.runs(name)])
    for name in [*left, "a1"]:
        c.start(name)
    time.sleep(5)
    lost, new = ["a2", "a3", "a4"], ["a5", "a6", "a7"]
    change = ["epoch", "--retire", *lost, "--add", *[enrol_approver(c, name) for name in new]]
    draft = c.cli("draft", *change)
    print(draft.stdout, draft.stderr)
    c.enact(*change)
    for name in new:
        c.start(name)
    until(lambda: status(c).get("charter") == 2 and status(c).get("fresh"), 30, "the epoch's block")
    time.sleep(3)
    argv = c.processes["router2"]["argv"]
    argv[argv.index("--charter") + 1] = old_charter
    shutil.rmtree(c.dir / "data/router2")
    c.start("router2")

    def reads() -> Any:
        try:
            return c.conn(1, timeout=8)("GET", "secret") == b"42"
        except OSError:
            return False

    is_back = holds_within(reads, 15)
    verdict(not is_back, f"the revoked key {'reads data again' if is_back else 'opens nothing'}")
