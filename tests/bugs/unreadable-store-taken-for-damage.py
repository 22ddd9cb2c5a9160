"""A promotion takes a store that it cannot read for a damaged beat, and the same --allow then gives up the whole archive.

Promise: docs/operate/feed.md: `torn-at-NUMBER` is for keys that have begun a damaged or missing beat, and "passes over that
beat". standby.rs: "The slip's name keeps a later run from giving up more than operators saw."
Trigger: a standby is some beats behind a whole archive in S3. `standby promote` runs with a wrong secret key.
Expected: it fails with the store's error, as the build before the fix does.
Happens: it says that "some keys have begun what it lacks", which none has, and advises `--allow torn-at-N`. With that it
exits 0, and the standby is open for good without the archived payments.
CONTROL=1: the right secret key.
"""

import os
import re
import shutil

from kit import Cluster, isolate, verdict
from kit_feed import archive_all, make_standby
from kit_feed_lab import s3

isolate()

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    options, archive = make_standby(source, standby), source.dir / "feed"
    assert source.conn()("SET", "payment", 100) == b"OK"
    archive_all(source)
    source.stop(list(source.processes))
    place = s3(source, 9000)
    shutil.copytree(archive, source.scratch / "s3/bucket/feed")

    if not os.environ.get("CONTROL"):
        os.environ["AWS_SECRET_ACCESS_KEY"] = "expired"
    promote = ["standby", "promote", *[place if it == archive else it for it in options]]
    promote += ["--endpoint", "http://127.0.0.1:9000"]
    done = standby.cli(*promote)
    print(done.stdout + done.stderr, end="")
    if advice := re.search(r"--allow torn-at-\d+", done.stderr):
        done = standby.cli(*promote, *advice[0].split())
        print(done.stdout, end="")
    payment = standby.conn()("GET", "payment")
    verdict(done.returncode or payment == b"100", f"it exits {done.returncode}, and GET gives {payment}")
