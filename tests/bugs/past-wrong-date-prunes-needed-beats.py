"""`feed prune --before` deletes beats from after its time, if the feeder's date was wrong for a while later on.

Promise: `prune` deletes the beats that ended by its time. Given a time before the oldest backup, as the manual says,
that backup can still be restored to any later moment.
Trigger: some time after the backup, the feeder's date is ten minutes behind for 12 s, as after a reboot, and is then
corrected. Operators prune to a time before the backup.
Expected: the prune is refused, or the backup can still be restored to the archive's end.
Happens: it exits 0, and has deleted every beat through the last one with the wrong date. The writes since the backup
can never be replayed. It halves its way through the beats as if their times ascended.
CONTROL=1: the date stays right.
"""

import os

from kit import Cluster, isolate, verdict
from kit_feed import archive_all
from kit_restore_lab import await_beat, control_date, feed_options, stamp

isolate()

with Cluster(nodes=3, racks=3, ranges=1, feeders=1) as c:
    shift, client, place = control_date(c, "feeder1"), c.conn(), c.scratch / "monday"
    for _ in range(3):
        await_beat(c)
    before_backup = stamp()
    await_beat(c)
    digest = c.ask("backup", "create", "--to", place)["digest"]
    assert client("SET", "payment", 1) == b"OK"
    for seconds, beats in (0, 6), (0 if os.environ.get("CONTROL") else -600, 12), (0, 2):
        shift(seconds)
        for _ in range(beats):
            await_beat(c)
    archive_all(c)

    done = c.cli("feed", "prune", c.dir / "feed", "--before", before_backup)
    print(f"--before {before_backup} exits {done.returncode}: {done.stdout}{done.stderr}", end="")
    done = c.cli(
        "restore", "--from", place, "--digest", digest, *feed_options(c), "--until", "end", "--under", "old/"
    )
    verdict(
        client("GET", "old/payment") == b"1",
        f"a restore to the archive's end exits {done.returncode}. {done.stderr.strip() if done.returncode else ''}",
    )
