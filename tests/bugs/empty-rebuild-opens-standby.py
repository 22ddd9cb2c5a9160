"""A rebuild opens one range of a standby to clients, and its follower exits 0.

Promise: docs/operate/feed.md: a standby refuses clients until it is promoted, and `standby follow` runs until then.
Trigger: a standby loses a range's three nodes, and operators rebuild it with `--allow empty`.
Expected: the rebuild is refused, or clients are still refused, and the follower goes on or fails.
Happens: clients read nil for keys that exist, and their writes are acknowledged. The follower says that another run
has taken the cluster over, and exits 0, as after a promotion. `promote` then says "no standby yet".
CONTROL=1: one of the three nodes survives.
"""

import os
import subprocess
import time

from kit import BIN, Cluster, Err, isolate, verdict
from kit_feed import make_standby
from kit_operators import fill, must, waits
from kit_operators_lab import SECOND, SMALL, rebuild, split_file

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1, memory="128MiB") as source,
    Cluster(nodes=7, racks=7, split_keys=split_file(["{b}"]), **SMALL, **SECOND) as c,
):
    fill(source.conn(), [("{alice}", 100), ("{bob}", 100)])
    options = make_standby(source, c)
    follower = c.spawn(
        [BIN / "countersign", "standby", "follow", *options], stderr=subprocess.PIPE, text=True
    )
    assert follower.stderr and "following" in follower.stderr.readline()
    lost = c.ask("locate", "{bob}")["voters"][: 2 if os.environ.get("CONTROL") else 3]
    c.stop(lost)
    try:
        rebuild(c, lost, ["empty"])
    except RuntimeError as refusal:
        assert "standby" in str(refusal) or "restore" in str(refusal), refusal
        verdict(True, f"the rebuild was refused: {refusal}")
    must(waits(c, 40))
    time.sleep(8)
    replies = c.conn().pipe([("GET", "{bob}"), ("INCRBY", "{bob}", 5)])
    if follower.poll() is not None:
        print("the follower:", follower.stderr.read().strip())
    verdict(
        all(isinstance(reply, Err) for reply in replies) and follower.poll() != 0,
        f"the standby answers GET and INCRBY 5 of a balance of 100 with {replies}; "
        f"the follower's exit status is {follower.poll()}",
    )
