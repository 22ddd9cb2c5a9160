"""`restore --give-up` for a few keys erases a whole standby, and opens it to clients.

Promise: With `--prefix` or `--under`, `--give-up` ends only the restores of those keys. A standby refuses clients until
it is promoted.
Trigger: on a sound standby, operators try to restore one account `--under old/`. The error advises `--give-up`, as
that of `backup create` does there. They run it with the options that chose their keys, as the manual says.
Expected: it is refused, since no such restore was begun.
Happens: it exits 0, with no question. Every key and id of the standby is gone, the follower exits 0, and clients are
told that every key is absent. It gives up any restore that overlaps the keys.
CONTROL=1: they do not run `--give-up`.
"""

import os
import subprocess
from typing import Any

from kit import BIN, Cluster, Err, isolate, verdict
from kit_feed import make_standby

isolate()

size: dict[str, Any] = {"nodes": 3, "racks": 3, "ranges": 1}
with Cluster(**size, feeders=1) as source, Cluster(**size, port=6500, base_port=7500) as standby:
    assert source.conn()("MSET", "{alice}:balance", 70, "{bob}:balance", 30) == b"OK"
    options = make_standby(source, standby)
    standby.spawn([BIN / "countersign", "standby", "follow", *options], stderr=subprocess.DEVNULL)
    keys = ("--prefix", "{alice}", "--under", "old/")
    signer = source.cli("key", "show", source.dir / "keys/backup.key", check=True).stdout.strip()
    print(
        standby.cli("restore", "--from", source.scratch / "monday", "--signed-by", signer, *keys).stderr,
        end="",
    )
    if not os.environ.get("CONTROL"):
        done = standby.cli("restore", "--give-up", *keys)
        print(done.stdout + done.stderr, end="")
    before = standby.conn()("GET", "{bob}:balance")
    standby.cli("standby", "promote", "--allow=unfenced", *options)
    after = standby.conn()("GET", "{bob}:balance")
    verdict(
        isinstance(before, Err) and after == b"30",
        f"Bob's balance reads {str(before)[:13]} before the promotion, and {after} after it",
    )
