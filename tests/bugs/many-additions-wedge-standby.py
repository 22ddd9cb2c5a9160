"""Additions to many new balances stop a standby's follower, and its promotion.

Promise: a standby replays each beat, and `standby promote --after` loses nothing.
Trigger: clients `ADD` to many new keys with long names. Later they write to some of them. Nothing fails.
Expected: the follower goes on, and the promoted standby has every write.
Happens: "no room to note more closed keys". Each batch of deltas cuts the follower's spans for good, and each piece
gets its own stage.
CONTROL=1: the first writes are `ADJUST`s, which the feed records as values.
"""

import os
import time

from kit import BIN, Cluster, Err, isolate, verdict
from kit_feed import archive_all, make_standby
from kit_restore_lab import stamp

isolate()

KEYS = [f"{{bank}}{number:04000}" for number in range(24_000)]
STEP = "ADJUST" if os.environ.get("CONTROL") else "ADD"

with (
    Cluster(nodes=3, racks=3, ranges=1, feeders=1, memory="256MiB") as source,
    Cluster(nodes=3, racks=3, ranges=1, port=6500, base_port=7500, memory="256MiB") as standby,
):
    client, options, log = source.conn(), make_standby(source, standby), standby.scratch / "follower"
    follower = standby.spawn([BIN / "countersign", "standby", "follow", *options], stderr=log.open("w"))
    for at in range(0, len(KEYS), 200):
        reply = client("ATOMIC", *(word for key in KEYS[at : at + 200] for word in (STEP, key, 100)))
        assert not isinstance(reply, Err), reply
    archive_all(source)
    time.sleep(5)
    assert set(client.pipe([("INCR", key) for key in KEYS[::260]])) == {101}
    archive_all(source)
    time.sleep(5)
    ended = follower.poll()
    print("the follower:", ended, log.read_text()[-100:])
    for _ in range(3):
        done = standby.cli("standby", "promote", *options, "--after", stamp(), "--allow=unfenced")
        print("promote:", done.returncode, done.stdout, done.stderr[-100:])
        if not done.returncode:
            break
    found = standby.conn()("GET", KEYS[0])
    verdict(ended is None and found == b"101", f"the follower's status is {ended}; GET gives {found!r}")
