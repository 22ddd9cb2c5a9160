"""`restore --until` includes writes from after its time, if the feeder's date was wrong for a while later on.

Promise: A restore to a moment has nothing that was sent later.
Trigger: the feeder's date is right at the chosen time, and during the bad batch that follows. Afterwards it is ten
minutes behind for some seconds, as after a reboot, and is then corrected while no client writes.
Expected: the restore lacks the bad batch, or is refused.
Happens: it exits 0 with all of the bad batch. It halves its way through the beats as if their times ascended, meets
one with the wrong date, and ends with the last of those.
CONTROL=1: the date stays right.
"""

import os
import time

from kit import Cluster, isolate, verdict
from kit_feed import archive_all
from kit_restore_lab import await_beat, control_date, dump, feed_options, stamp

isolate()

with Cluster(nodes=3, racks=3, ranges=1, feeders=1) as c:
    shift, client, place = control_date(c, "feeder1"), c.conn(), c.scratch / "monday"
    for _ in range(3):
        await_beat(c)
    await_beat(c)
    digest = c.ask("backup", "create", "--to", place)["digest"]
    assert client("SET", "good", 1) == b"OK"
    for _ in range(3):
        await_beat(c)
    moment = stamp()
    for number in range(3):
        await_beat(c)
        assert client("SET", f"bad:{number}", 1) == b"OK"
    archive_all(c)

    shift(0 if os.environ.get("CONTROL") else -600)
    for _ in range(12):
        await_beat(c)
    time.sleep(2)
    shift(0)
    time.sleep(3)
    archive_all(c)

    restore = ("restore", "--from", place, "--digest", digest, *feed_options(c), "--under", "old/", "--until")
    done = c.cli(*restore, moment)
    print(f"--until {moment} exits {done.returncode}:", (done.stdout + done.stderr).splitlines()[0])
    if done.returncode:
        verdict(not os.environ.get("CONTROL"), "the restore was refused")
    restored = dump(c, b"old/", b"old0")
    later = [key for key in restored if key.startswith(b"old/bad")]
    verdict(
        b"old/good" in restored and not later, f"it has {len(later)} of the 3 writes that were sent later"
    )
