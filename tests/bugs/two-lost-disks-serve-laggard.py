"""A young range that has lost two disks serves its lagging third copy's old values, with no vouch.

Promise: "A range that has lost two copies stops" (docs/trust/threat-model.md).
Trigger: one voter is stopped during a write. The other two disks are then emptied, and all three nodes start.
Expected: the range waits, `health` says `one-source-left`, and one `draft vouch` ends that.
Happens: the emptied copies replay the laggard's log, and the range answers with the old value.
CONTROL=1: the voter that is left is not behind.
"""

import os
import shutil
import signal
import time

from kit import Cluster, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="128MiB") as c:
    client, nodes = c.conn(), c.named(role="node")
    assert client("SET", "balance", "old") == b"OK"
    time.sleep(1.5)
    behind = [] if os.environ.get("CONTROL") else ["n3"]
    c.stop(behind, signal.SIGTERM)
    until(lambda: client("SET", "balance", "new") == b"OK", 30, "the write")
    c.stop([name for name in nodes if name not in behind])
    for name in ("n1", "n2"):
        shutil.rmtree(c.processes[name]["data_dir"])
    for name in nodes:
        c.start(name)

    replies = []

    def has_outcome() -> bool:
        replies.append(client("GET", "balance"))
        return replies[-1] in (b"old", b"new", None) or c.cli("status").stdout.count("WAITING") == 2

    until(has_outcome, 60, "an answer or a wait")
    if replies[-1] not in (b"old", b"new", None):
        assert "one-source-left" in c.cli("health").stdout
        c.enact("vouch")
        until(lambda: client("GET", "balance") in (b"old", b"new"), 60, "the range serves")
    verdict(replies[-1] not in (b"old", None), f"before any vouch, GET gives {replies[-1]!r}")
