"""Restored ONCE ids run out while their keys are still closed, so a long or resumed restore ends without
them.

Promise: Restored keys have exactly the backup's ids, for a whole new period, so a resent write gets its first
reply. An interrupted restore may be resumed, and no page limits when.
Trigger: the new cluster's keep_once is 10 s. The restore's second share is run 40 s after its first. (At the
default of 72 hours, that is a restore which breaks on Friday and is resumed on Tuesday. A shorter break
shortens the period by as much.)
Expected: as soon as the restore has exited 0, the resent payment gets its first reply and changes nothing.
Happens: an id's time starts when it is loaded, and it is swept although no client can reach it yet. The
payment applies again.
CONTROL=1: the second share is run at once.
"""

import os
import time

from kit import Cluster, isolate, verdict

isolate()

PAY = ("ONCE", "pay-1", "ADJUST", "acct:alice", -30, "MIN", 0)
with (
    Cluster(nodes=3, racks=3, ranges=2, memory="128MiB") as source,
    Cluster(
        nodes=3, racks=3, ranges=2, memory="128MiB", keep_once="10s", port=6500, base_port=7500
    ) as target,
):
    client, place = source.conn(), source.scratch / "monday"
    assert (
        client("SET", "acct:alice", 100) == b"OK"
        and client(*PAY) == 70
        and client("SET", "zebra", 1) == b"OK"
    )
    restore = (
        "restore",
        "--from",
        place,
        "--digest",
        source.ask("backup", "create", "--to", place)["digest"],
    )
    assert target.ask(*restore, "--share", "1/2")["finished"] is False
    time.sleep(0 if os.environ.get("CONTROL") else 40)
    done = target.cli(*restore, "--share", "2/2")
    if done.returncode:
        verdict(not os.environ.get("CONTROL"), "the restore did not claim to be whole: " + done.stderr)
    print(done.stdout.splitlines()[0])
    client = target.conn()
    before, reply, after = client("GET", "acct:alice"), client(*PAY), client("GET", "acct:alice")
    verdict(
        (before, reply, after) == (b"70", 70, b"70"),
        f"restored balance {before}; the resent payment got {reply}; balance now {after}",
    )
