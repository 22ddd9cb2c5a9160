"""After a rebuild, new snapshots and backups hold values that were overwritten long before.

Promise: a snapshot or backup holds every write acknowledged before it began, on a range that has been rebuilt
and is whole again.
Trigger: a snapshot is open, and keys are overwritten. One voter is down for maintenance while the range
splits. It returns after the other two are lost, and operators rebuild both halves from it. No write is lost.
Clients write again, and take a new snapshot and a backup.
Expected: both hold the last acknowledged values.
What happens: in the upper half the backup holds the values from before the old snapshot, and lacks a key made
since. It verifies, and restores so.
EARLIER=0: the old snapshot was the range's first. Then `AT` gives those values.
CONTROL=1: the range splits before the voter goes down.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, until, verdict
from kit_operators import fill, must, patiently, waits

isolate()

with Cluster(nodes=5, racks=5, ranges=1, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    keys, conn = ["alice", "zoe"], c.conn()
    fill(conn, [(key, "monday") for key in keys])
    for _ in range(int(os.environ.get("EARLIER", 4))):  # Earlier snapshots or backups.
        assert not isinstance(conn("SNAPSHOT", "DROP", conn("SNAPSHOT", "CREATE")), Err)
    assert not isinstance(conn("SNAPSHOT", "CREATE"), Err)
    fill(conn, [(key, "tuesday") for key in [*keys, "zack"]])
    *lost, survivor = c.ask("locate", "zoe")["voters"]

    def split() -> None:
        c.enact("split", "m")
        until(lambda: c.ask("locate", "zoe")["range"] != 0, 30, "the split")

    if os.environ.get("CONTROL"):
        split()
    time.sleep(2)
    c.enact("hold", survivor, "--for", "10m")
    c.stop([survivor], signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        split()
    c.stop(lost)
    c.start(survivor)
    must(waits(c, 30, "--dead", *lost))
    c.enact("rebuild", *lost)
    must(waits(c, 60))
    assert [patiently(c, 10, "GET", key) for key in keys] == [b"tuesday"] * 2

    conn, keys = c.conn(), [*keys, "zack"]
    fill(conn, [(key, "wednesday") for key in keys])
    snapshot = patiently(c, 10, "SNAPSHOT", "CREATE")
    live, seen = [conn("GET", key) for key in keys], [conn("AT", snapshot, "GET", key) for key in keys]
    place = c.scratch / "backup"
    digest = c.ask("backup", "create", "--to", place)["digest"]
    must(c.cli("backup", "verify", place, "--digest", digest))
    with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", port=6500, base_port=7500) as target:
        must(target.cli("restore", "--from", place, "--digest", digest))
        restored = [target.conn()("GET", key) for key in keys]
    verdict(
        seen == live == restored,
        f"{keys}: GET gives {live}, a new snapshot {seen}, and a restore of a new backup {restored}",
    )
