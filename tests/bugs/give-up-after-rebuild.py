"""A rebuild brings back a finished restore's closed keys. `--resume` is refused, and `--give-up` says that
keys are empty which are not.

Promise: an unfinished restore resumes, or `--give-up` leaves its keys served and empty and a restore is seen
whole or not at all.
Trigger: a node is down for maintenance during the second half of a restore, which exits 0. It is then the
survivor of the first range's rebuild.
Expected: after `--resume`, or else after `--give-up`, either all the backup's keys are served or none is.
What happens: `--resume` says that another process has finished it. `--give-up` exits 0 with "the keys from ""
on ... are empty", erases only the rebuilt range, and leaves the rest. A new restore is then refused, as the
cluster is not empty.
CONTROL=1: the node stays up.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_operators import fill, must, waits

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=8, memory="128MiB") as source,
    Cluster(
        nodes=6,
        racks=6,
        ranges=4,
        dead_after="3s",
        balance_moves_per_minute=0,
        memory="128MiB",
        port=6500,
        base_port=7500,
    ) as c,
):
    keys, place = [bytes([first]) + b"k" for first in range(4, 256, 8)], source.scratch / "backup"
    fill(source.conn(), [(key, "v") for key in keys])
    restore = (
        "restore",
        "--from",
        place,
        "--digest",
        source.ask("backup", "create", "--to", place)["digest"],
    )
    *lost, survivor = c.ask("locate", "!")["voters"]
    c.enact("hold", survivor, "--for", "10m")
    must(c.cli(*restore, "--share", "1/2"))
    time.sleep(2)
    away = not os.environ.get("CONTROL")
    if away:
        c.stop([survivor], signal.SIGTERM)
    must(c.cli(*restore, "--share", "2/2"))
    time.sleep(1)
    c.stop(lost)
    if away:
        c.start(survivor)
    must(waits(c, 30, "--dead", *lost))
    c.enact("rebuild", *lost)
    must(waits(c, 60))
    served = lambda: sum(reply == b"v" for reply in c.conn().pipe([("GET", key) for key in keys]))
    resumed = c.cli(*restore, "--resume")
    if served() == len(keys):
        verdict(True, "every key is served")
    gave_up = c.cli("restore", "--give-up")
    verdict(
        served() == 0 or 'from "" on' not in gave_up.stdout,
        f"--resume: {resumed.stderr.strip()}; --give-up: {gave_up.stdout.strip()}; {served()} of {len(keys)} keys are still served",
    )
