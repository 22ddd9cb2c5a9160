"""One full tag in the first cluster stops its standby for good, and no promotion works.

Promise: A standby replays each beat, and with clients cut off `standby promote --after` loses nothing. On a full
tag, reads and plain deletes still work, and other tags are served.
Trigger: both clusters have the same `range_bytes`. A client fills one tag until it gets TAGFULL, deletes most of it as
the error says, and goes on. The standby's range begins with that tag.
Expected: the standby follows, and the promoted cluster equals the first.
Happens: `standby follow` exits with "this tag holds more than a range may". The standby's range refuses every step of
a replay, also those that only delete or only change the stage. So each later `follow` and `promote` fails at once.
CONTROL=1: the tag stays below its limit.
"""

import os
import subprocess
import time
from typing import Any

from kit import BIN, Cluster, Err, isolate, now, until, verdict
from kit_feed import archive_all, make_standby
from kit_restore_lab import differences, dump, stamp

isolate()

size: dict[str, Any] = {"nodes": 3, "racks": 3, "ranges": 1, "range_bytes": "1MiB"}
with Cluster(**size, feeders=1) as source, Cluster(**size, port=6500, base_port=7500) as standby:
    client = source.conn()
    assert client("MSET", "{alice}:balance", 100, "{zoe}:balance", 100) == b"OK"
    # Beside another large tag, the range splits by itself just before {bank}.
    assert (
        client.pipe([("SET", f"{{atm}}:record:{number}", bytes(20_000)) for number in range(30)])
        == [b"OK"] * 30
    )
    options = make_standby(source, standby)
    follower = standby.spawn(
        [BIN / "countersign", "standby", "follow", *options], stderr=subprocess.PIPE, text=True
    )

    # About 400 kB a second, which is no burst.
    written, reply = 0, b"OK"
    while reply == b"OK" and written < (150 if os.environ.get("CONTROL") else 1000):
        reply = client("SET", f"{{bank}}:record:{written:04}", os.urandom(20_000))
        written += 1
        time.sleep(0.05)
    print(f"after {written} records: {reply!r}")
    assert os.environ.get("CONTROL") or (isinstance(reply, Err) and reply.startswith("TAGFULL"))
    for _ in range(10):
        assert client("ATOMIC", "ADJUST", "{alice}:balance", -1, "ADD", "{zoe}:balance", 1)
        time.sleep(1)
    for number in range(10, written):
        assert not isinstance(client("DEL", f"{{bank}}:record:{number:04}"), Err)
    until(lambda: client("SET", "{bank}:next", 1) == b"OK", 30, "room in the tag")
    archive_all(source)
    if follower.poll() is not None:
        print(f"the follower exited {follower.returncode}: {follower.communicate()[1].splitlines()[-1]}")

    after, deadline = stamp(), now() + 15
    while (
        done := standby.cli("standby", "promote", *options, "--after", after, "--allow=unfenced")
    ).returncode and now() < deadline:
        time.sleep(3)
    print(done.stdout + done.stderr)
    if done.returncode:
        verdict(
            False, "the first cluster has no full tag, and its standby can neither follow nor be promoted"
        )
    differing = differences(dump(source), dump(standby))
    verdict(not differing, f"the promoted standby differs in {len(differing)} keys")
