"""A promoted standby serves half of a restore that is unfinished in the first cluster, and `health` is silent.

Promise: Clients see a restore whole or not at all, and an interrupted one shows as `restore-unfinished`.
Trigger: a restore of some keys is interrupted in the first cluster. Operators then make a planned switch.
Expected: the promotion stops or warns, or those keys stay closed.
Happens: it exits 0 with "every write". Clients read the keys that were loaded, and nil for the others.
CONTROL=1: the restore is resumed before the switch.
"""

import datetime
import os
import signal
import time

from kit import BIN, Cluster, isolate, verdict
from kit_feed import make_standby

isolate()

KEYS = [f"acct:{number:03}" for number in range(300)]

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    client = source.conn()
    assert all(client("SET", key, os.urandom(100_000)) == b"OK" for key in KEYS)
    options = make_standby(source, standby)
    signer = source.run("key", "show", source.dir / "keys/backup.key")
    restore = ("restore", "--from", source.scratch / "monday", "--signed-by", signer, "--under", "old/")
    pieces = lambda: len(list((source.dir / "feed/pieces").rglob("*")))
    before, child = pieces(), source.spawn([BIN / "countersign", *restore, "--dir", source.dir])
    # It runs in short turns, until the archive has its first keys.
    while pieces() == before:
        assert child.poll() is None, "the restore was too quick"
        child.send_signal(signal.SIGCONT)
        time.sleep(0.003)
        child.send_signal(signal.SIGSTOP)
        time.sleep(0.4 if client("GET", "old/none") else 0.001)
    child.kill()
    if os.environ.get("CONTROL"):
        source.run(*restore, "--resume")

    after = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    done = standby.cli("standby", "promote", *options, "--after", after, "--allow=unfenced")
    found = standby.conn().pipe([("EXISTS", f"old/{key}") for key in KEYS])
    print(done.stdout, done.stderr, standby.cli("health").stdout)
    verdict(
        not (0 in found and 1 in found), f"{found.count(1)} restored keys exist, and {found.count(0)} do not"
    )
