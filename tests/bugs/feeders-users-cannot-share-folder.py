"""Two feeders cannot share a folder when each has a user of its own, as the systemd unit gives them.

Promise: a spare or a further share has its own key and the same `--to`, and on a real host it runs under
deploy/systemd/countersign-feeder@.service (docs/operate/feed.md). That unit has a user for each feeder, and one folder.
Trigger: two feeders run as two users. The folder belongs to a group that both are in, with mode 2770.
Expected: the spare runs, and archives a write once the first feeder is gone.
Happens: the program sets its umask to 077, so all that the first feeder makes is closed to the second. The spare exits
with "Permission denied".
CONTROL=1: both run as one user.
"""

import os
import shutil
import time

from kit import BIN, Cluster, isolate, now, until, verdict
from kit_outside_lab import admit_feeder

isolate()

GROUP, USERS = 5000, {1: 5001, 2: 5001 if os.environ.get("CONTROL") else 5002}

with Cluster(nodes=3, racks=3, ranges=1) as c:
    archive, charter = c.scratch / "archive", c.scratch / "charter"
    [admit_feeder(c, number) for number in USERS]
    shutil.copyfile(c.dir / "charter", charter)
    archive.mkdir()
    os.chown(archive, 0, GROUP)
    for path, mode in [(c.scratch, 0o711), (charter, 0o644), (archive, 0o2770)]:
        path.chmod(mode)

    def start(number: int):  # type: ignore[no-untyped-def]
        home = c.scratch / f"feeder{number}"
        [os.chown(path, USERS[number], GROUP) for path in [home, *home.iterdir()]]
        options = ["--key", home / "key", "--charter", charter, "--data-dir", home / "data", "--to", archive]
        options.append("--plain")
        log = (c.scratch / f"feeder{number}.log").open("w")
        return c.spawn(
            [BIN / "countersign", "feeder", *options],
            user=USERS[number],
            group=GROUP,
            umask=0o007,
            stderr=log,
        )

    first = start(1)
    until(lambda: c.cli("feed", "verify", archive).returncode == 0, 30, "the feed")
    spare = start(2)
    time.sleep(2)
    first.kill()
    assert c.conn()("SET", "a", 1) == b"OK"
    is_archived, deadline = lambda: c.ask("feed", "verify", archive)["records"] > 0, now() + 30
    while spare.poll() is None and not is_archived() and now() < deadline:
        time.sleep(0.5)
    print((c.scratch / "feeder2.log").read_text().splitlines()[-1])
    verdict(
        is_archived(),
        "the spare has archived the write" if is_archived() else "the spare cannot use the folder",
    )
