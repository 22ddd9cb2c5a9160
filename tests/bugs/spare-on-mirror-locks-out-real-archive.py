"""A spare whose --to is a mirror of the archive takes the feed from the real archive, which then gets a gap.

Promise: Nodes keep records only for the first archive that takes any, and keep them until they are archived.
Trigger: a spare is given a copy of the archive as --to, by a slip, while the real feeder runs. The writes have
paused for a few seconds, so the copy lacks nothing.
Happens: nodes know an archive only by a beat's number, so both are accepted. The copy soon takes a beat first, and from
then on the real feeder is refused, also after the spare is stopped. It can go on only with a gap, which ends every standby.
CONTROL=1: the spare has the right --to.
"""

import os
import re
import shutil
import time

from kit import Cluster, isolate, now, until, verdict
from kit_feed_lab import enrol, log, manifests, run

isolate()

with Cluster(nodes=3, racks=3, ranges=4) as c:
    enrol(c, "real", "spare")
    archive, mirror, client, real = c.scratch / "archive", c.scratch / "mirror", c.conn(), run(c, "real")

    def write(seconds: float) -> None:
        end = now() + seconds
        while now() < end:
            assert isinstance(client("INCR", "balance"), int)
            time.sleep(0.05)

    until(lambda: manifests(archive) > 1, 30, "the feed")
    write(2)
    time.sleep(2.5)
    count = manifests(archive)
    until(lambda: manifests(archive) > count, 30, "an idle beat")
    time.sleep(0.3)
    shutil.copytree(archive, mirror)
    spare = run(c, "spare", to=archive if os.environ.get("CONTROL") else mirror)
    time.sleep(3)
    write(8)
    spare.kill()
    count, end = manifests(archive) + 2, now() + 20
    while manifests(archive) <= count and now() < end:
        write(1)
    goes_on, asked = manifests(archive) > count, re.findall(r"--give-up-through (\d+)", log(c, "real"))
    if not goes_on and asked:
        real.kill()
        real.wait()
        run(c, "real", "--give-up-through", asked[-1])
        until(lambda: manifests(archive) > count, 40, "the real archive")
    checked = c.cli("feed", "verify", archive)
    verdict(
        goes_on and checked.returncode == 0,
        f"the real feeder was refused {len(asked)} times; `feed verify` exits {checked.returncode}: {checked.stderr.strip()}",
    )
