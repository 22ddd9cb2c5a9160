"""A standby that is rebuilt in the middle of a beat lacks keys, and is promoted "with every write".

Promise: docs/operate/feed.md: with clients cut off first, `standby promote --after` loses nothing. A standby's range
that is rebuilt from a copy that was behind otherwise replays what it lacks.
Trigger: one voter stops early in a large beat, and the two others are lost later in it. Operators rebuild from the
first while `standby follow` is still retrying, which it does for two minutes.
Expected: the follower sends the beat again, or the promotion fails.
Happens: the follower goes on from its own place, and the values that it sent between the two failures are gone.
CONTROL=1: the follower is started again after the rebuild.
"""

import datetime
import os
import signal
import time

from kit import BIN, Cluster, isolate, now, verdict
from kit_feed import archive_all, make_standby
from kit_operators import fill, must, waits
from kit_operators_lab import SECOND, SMALL, rebuild, said, written

isolate()

keys = [f"account:{number:05}" for number in range(3000)]
with (
    Cluster(nodes=3, racks=3, ranges=1, feeders=1) as source,
    Cluster(nodes=6, racks=6, ranges=1, **SMALL, **SECOND) as c,
):
    options = make_standby(source, c)
    source.send(["feeder1"], signal.SIGSTOP)  # So that one beat has all the writes.
    fill(source.conn(), ((key, os.urandom(10_000)) for key in keys))
    source.send(["feeder1"], signal.SIGCONT)
    cut_off = datetime.datetime.now(datetime.UTC).strftime("%FT%T.%fZ")
    time.sleep(2)
    archive_all(source)

    *lost, survivor = c.ask("locate", keys[0])["voters"]
    c.enact("hold", survivor, "--for", "10m")
    follow = lambda: c.spawn([BIN / "countersign", "standby", "follow", *options])
    follower = follow()

    def replay_some() -> None:
        """The pauses only make the timing certain."""
        before, deadline = min(written(c, name) for name in lost), now() + 30
        follower.send_signal(signal.SIGCONT)
        while min(written(c, name) for name in lost) < before + 6_000_000:
            assert now() < deadline, "the follower sends nothing"
        follower.send_signal(signal.SIGSTOP)
        time.sleep(0.3)

    replay_some()
    c.stop([survivor], signal.SIGTERM)
    replay_some()
    c.stop(lost)
    follower.send_signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGCONT)
    c.start(survivor)
    try:
        rebuild(c, lost)
    except RuntimeError as refusal:
        assert "standby" in str(refusal) or "restore" in str(refusal), refusal
        verdict(True, f"the rebuild was refused: {refusal}")
    must(waits(c, 60))
    if follower.poll() is not None:
        follow()
    time.sleep(8)
    print(said(done := c.cli("standby", "promote", *options, "--after", cut_off, "--allow=unfenced")))
    if done.returncode:
        verdict(not os.environ.get("CONTROL"), "the promotion was refused")
    found = c.conn().pipe([("EXISTS", key) for key in keys])
    assert set(found) <= {0, 1}, set(found)
    verdict(
        not found.count(0), f"the promotion exits 0, and {found.count(0)} of {len(keys)} keys are missing"
    )
