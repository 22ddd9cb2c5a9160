"""Restores of single accounts in the first cluster stop its standby's follower.

Promise: a standby replays each beat, and `standby promote --after` loses nothing.
Trigger: operators restore many accounts with long keys in the first cluster, one `--prefix` each. Clients then write to them.
Expected: the follower goes on, and the promoted standby has every write.
Happens: "no room to note more closed keys". Each restore cuts
the follower's spans for good, and each piece gets its own stage.
CONTROL=1: the accounts are not restored.
"""

import datetime
import os
import time

from kit import BIN, Cluster, isolate, verdict
from kit_feed import archive_all, make_standby

isolate()

KEYS = [f"{{account:{number:04000}}}" for number in range(80)]

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1, memory="128MiB") as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500, memory="128MiB") as standby,
):
    client = source.conn()
    assert set(client.pipe([("SET", key, 100) for key in KEYS])) == {b"OK"}
    options = make_standby(source, standby)
    log = standby.scratch / "follower"
    follower = standby.spawn([BIN / "countersign", "standby", "follow", *options], stderr=log.open("w"))
    signer = source.run("key", "show", source.dir / "keys/backup.key")
    for key in [] if os.environ.get("CONTROL") else KEYS:
        assert client("DEL", key) == 1
        source.run("restore", "--from", source.scratch / "monday", "--signed-by", signer, "--prefix", key)
    assert set(client.pipe([("INCR", key) for key in KEYS])) == {101}
    archive_all(source)
    time.sleep(3)
    ended = follower.poll()
    print("the follower:", ended, log.read_text()[-400:])
    for _ in range(3):
        after = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
        done = standby.cli("standby", "promote", *options, "--after", after, "--allow=unfenced")
        print("promote:", done.returncode, done.stdout, done.stderr[-300:])
        if not done.returncode:
            break
    found = standby.conn()("GET", KEYS[-1])
    verdict(ended is None and found == b"101", f"the follower's status is {ended}; GET gives {found!r}")
