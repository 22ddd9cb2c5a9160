"""A stop of the feeder counts as a correction of its date, so `restore --until` holds a later batch.

Promise: A restore has nothing that was sent after its time, and refuses a time that the dates leave in doubt, because
the feeder's has gone back since the backup.
Trigger: the feeder's date is set back by 6 s, and stays wrong. Later the feeder is paused for 7 s.
Happens: the pause passes for a leap that made up for the step back. The restore exits 0, and holds the bad batch.
CONTROL=1: no pause. The restore is refused.
"""

import datetime
import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_feed import archive_all
from kit_time_lab import own_date

isolate()

with Cluster(nodes=3, racks=3, feeders=1) as c:
    shift, client = own_date(c, "feeder1"), c.conn()

    def write(seconds: int) -> None:
        for _ in range(10 * seconds):
            assert isinstance(client("INCR", "key:busy"), int)
            time.sleep(0.1)

    archive_all(c)
    digest = c.ask("backup", "create", "--to", c.scratch / "monday")["digest"]
    write(2)
    shift(-6)
    write(2)
    c.send([] if os.environ.get("CONTROL") else ["feeder1"], signal.SIGSTOP)
    write(7)
    c.send(["feeder1"], signal.SIGCONT)
    write(2)
    moment = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    write(2)
    assert client("SET", "key:bad", 1) == b"OK"
    write(7)
    done = c.cli(
        *(
            "restore",
            "--from",
            c.scratch / "monday",
            "--digest",
            digest,
            "--feed",
            c.dir / "feed",
            "--until",
            moment,
        ),
        *(
            "--feed-signed-by",
            c.run("key", "show", c.dir / "keys/feeder1.key"),
            "--prefix",
            "key:",
            "--under",
            "old/",
        ),
    )
    assert done.returncode == 0 or "went back" in done.stderr, done.stderr
    bad = client("GET", "old/key:bad")
    verdict(bad is None, f"the restore exits {done.returncode}, and the write of 2 s after its time is {bad}")
