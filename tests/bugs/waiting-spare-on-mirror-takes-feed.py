"""A spare on a mirror still takes the feed from the real archive, if the real feeder stops for a few seconds.

Promise: Nodes keep records only for the first archive that takes any, and keep them until they are archived.
Trigger: while nothing is written, a spare is given a current copy of the archive by a slip. It waits. The real feeder
is then paused for 5 s, and writes begin again just before it resumes.
Happens: the spare takes 3 s without a beat for the other's end, and goes on. The real feeder is refused from then on.
CONTROL=1: no pause.
"""

import os
import re
import shutil
import signal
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
    spare = run(c, "spare", to=mirror)
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        real.send_signal(signal.SIGSTOP)
        time.sleep(3)
        write(2)
        real.send_signal(signal.SIGCONT)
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
