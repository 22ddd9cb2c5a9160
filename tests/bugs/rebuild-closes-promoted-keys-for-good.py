"""A rebuild takes one range of a promoted cluster back to being a standby, and then only erasing it opens its keys.

Promise: A rebuild from a copy that was behind can leave some of a restore's keys closed, and `--resume` then restores
those. All else is as for any restore. A rebuild takes the best whole copy, and loses only its last writes.
Trigger: a node of the standby is down for maintenance during the promotion. It is then the survivor of a rebuild.
Expected: `standby promote`, or else `restore --resume`, serves the range's keys again. The copy has them all.
Happens: `promote` says to finish `restore --standby`, and `--resume` says that the keys are at an earlier stage. The
only other advice of `health` is `--give-up`, which erases every key of the range. No backup can be taken meanwhile.
CONTROL=1: the node stays up.
"""

import os
import signal
import time
from typing import Any

from kit import Cluster, isolate, verdict
from kit_feed import archive_all
from kit_operators import fill, must, waits
from kit_restore_lab import feed_options, stamp

isolate()

size: dict[str, Any] = {
    "nodes": 6,
    "racks": 6,
    "ranges": 4,
    "dead_after": "3s",
    "balance_moves_per_minute": 0,
    "memory": "128MiB",
}
with (
    Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", feeders=1) as source,
    Cluster(**size, port=6500, base_port=7500) as c,
):
    keys, place = [bytes([first]) + b"k" for first in range(4, 256, 8)], source.scratch / "monday"
    fill(source.conn(), [(key, "v") for key in keys])
    archive_all(source)
    digest, feed = source.ask("backup", "create", "--to", place)["digest"], feed_options(source)
    archive_all(source)
    restore = ("restore", "--from", place, "--digest", digest, *feed, "--standby", "--until")
    beat = c.ask(*restore, "end")["until"]["beat"]

    *lost, survivor = c.ask("locate", "zk")["voters"]
    c.enact("hold", survivor, "--for", "10m")
    time.sleep(2)
    if away := not os.environ.get("CONTROL"):
        c.stop([survivor], signal.SIGTERM)
    must(c.cli("standby", "promote", *feed, "--after", stamp(), "--allow=unfenced"))
    served = lambda: sum(reply == b"v" for reply in c.conn().pipe([("GET", key) for key in keys]))
    assert served() == len(keys)
    time.sleep(1)
    c.stop(lost)
    if away:
        c.start(survivor)
    must(waits(c, 30, "--dead", *lost))
    c.enact("rebuild", *lost)
    must(waits(c, 60))

    for words in (
        ("standby", "promote", *feed),
        (*restore, f"beat:{beat}", "--resume"),
        ("restore", "--give-up"),
    ):
        if served() < len(keys):
            done = c.cli(*words)
            print(f"{words[0]} exits {done.returncode}: {(done.stdout + done.stderr).splitlines()[-1]}")
    verdict(served() == len(keys), f"{served()} of {len(keys)} keys are served")
