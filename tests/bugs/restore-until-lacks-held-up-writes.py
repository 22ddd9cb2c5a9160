"""`restore --until` exits 0 without the writes of all the time for which the feed had been held up.

Promise: A restore to a moment lacks at most the last second, and refuses a time at which the feed had been held
up for over 10 s.
Trigger: in a second with no write, two nodes pause for 25 s, so that one range has no majority and the feed waits
for it. Clients go on writing to a sound range. Later, operators restore to a time at the end of that outage.
Expected: the restore is refused, or it has every write that was acknowledged 10 s or more before that time.
Happens: it exits 0 with none of them. The beat that was being closed has no records, since nodes stamp all later
writes with the next one. The check takes an empty beat to mean that nothing was written until it was fixed.
CONTROL=1: the feed is not held up, since no node pauses.
"""

import os
import signal
import time

from kit import Cluster, isolate, now, verdict
from kit_feed import archive_all
from kit_restore_lab import dump, feed_options, stamp

isolate()

with Cluster(nodes=5, racks=5, ranges=12, feeders=1, dead_after="5m") as c:
    client, place = c.conn(), c.scratch / "monday"
    assert client("SET", "{alice}:payment:opening", 1) == b"OK"
    archive_all(c)
    digest = c.ask("backup", "create", "--to", place)["digest"]
    archive_all(c)

    voters = lambda key: set(
        c.cli("locate", key, check=True).stdout.partition("voters")[2].splitlines()[0].split()
    )
    c.cli("backup", "verify", place, "--split-keys", c.scratch / "starts", check=True)
    own, others = voters("{alice}"), map(voters, (c.scratch / "starts").read_text().split())
    other = next(it for it in others if it != own)
    paused = [] if os.environ.get("CONTROL") else sorted(other, key=lambda node: node in own)[:2]

    # Not every empty beat gets a manifest, but the first after a write does.
    archive_all(c)
    c.send(paused, signal.SIGSTOP)
    acknowledged, deadline = {}, now() + 25
    while now() < deadline:
        time.sleep(0.1 if acknowledged else 1.5)
        key = b"{alice}:payment:%04d" % len(acknowledged)
        if client("SET", key, 1) == b"OK":
            acknowledged[key] = time.time()
    moment = time.time()
    time.sleep(0.5)
    c.send(paused, signal.SIGCONT)
    time.sleep(2)
    archive_all(c)

    due = [key for key, at in acknowledged.items() if at < moment - 11]
    assert len(due) > 20, "the sound range took too few writes"
    done = c.cli(
        "restore",
        "--from",
        place,
        "--digest",
        digest,
        *feed_options(c),
        "--until",
        stamp(moment),
        "--under",
        "old/",
    )
    print(f"--until {stamp(moment)} exits {done.returncode}:", (done.stdout + done.stderr).splitlines()[0])
    if done.returncode:
        assert not dump(c, b"old/", b"old0", seconds=5), "it was refused only after it had written"
        verdict(not os.environ.get("CONTROL"), "the restore was refused")
    restored = dump(c, b"old/", b"old0")
    missing = [key for key in due if b"old/" + key not in restored]
    age = moment - min((acknowledged[key] for key in missing), default=moment)
    verdict(
        not missing,
        f"it lacks {len(missing)} of {len(due)} writes from over 11 s before, the oldest by {age:.0f} s",
    )
