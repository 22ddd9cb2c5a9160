"""An outage of a standby that lasts over two minutes ends `standby follow` for good.

Promise: `standby follow` "runs until the cluster is promoted", and after any outage no operator is needed once the
machines are back. feed.md starts it with `&`, and deploy/systemd has no unit that would start it again.
Trigger: the standby's nodes are down for 135 s, while the follower's host stays up.
Expected: the follower goes on once they are back.
Happens: it exits 1 after two minutes, and the standby falls behind until someone starts another.
CONTROL=1: the outage lasts 20 s.
"""

import os
import subprocess
import time

from kit import BIN, Cluster, isolate, verdict
from kit_feed import make_standby

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=2, memory="128MiB", feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, memory="128MiB", port=6500, base_port=7500) as standby,
):
    options = make_standby(source, standby)
    source.stop(list(source.processes))
    follower = standby.spawn(
        [BIN / "countersign", "standby", "follow", *options], stderr=subprocess.PIPE, text=True
    )
    time.sleep(2)
    standby.stop(nodes := standby.named(role="node"))
    time.sleep(20 if os.environ.get("CONTROL") else 135)
    for name in nodes:
        standby.start(name)
    standby.run("wait", "--within", "60s")
    time.sleep(3)
    is_following = follower.poll() is None
    follower.kill()
    verdict(is_following, f"the follower said: {follower.communicate()[1]}")
