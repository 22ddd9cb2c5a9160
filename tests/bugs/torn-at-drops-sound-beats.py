"""`--allow torn-at-N` does not pass over beat N. It gives up every later beat too, although those are sound.

Promise: docs/operate/feed.md: "`--allow torn-at-NUMBER` passes over that beat, which can tear transactions."
Trigger: the follower is killed in a beat that no range has finished, and that beat loses a piece. Later beats are whole.
Expected: the later payments are replayed, or a `loss-after-` slip names their loss.
Happens: it exits 0, "promoted with what its keys had", and all are gone. They are replayed if any range had finished N.
CONTROL=1: the first range's part of the beat is small, so it has finished it.
"""

import os
import re
import signal
import time
from pathlib import Path

from kit import BIN, Cluster, isolate, now, verdict
from kit_feed import archive_all, make_standby, objects

isolate()

PAIRS, VALUE_BYTES, LATER = 300, 40_000, 5


def loopback_bytes() -> int:
    return int(Path("/proc/self/net/dev").read_text().partition("lo:")[2].split()[0])


with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    options, client = make_standby(source, standby), source.conn()
    source.send(["feeder1"], signal.SIGSTOP)  # So that one beat has all the transactions.
    for pair in range(PAIRS):
        value = os.urandom(VALUE_BYTES)
        first = 1 if os.environ.get("CONTROL") else value
        assert client("MSET", f"!{pair}", first, f"~{pair}", value) == b"OK"
    source.send(["feeder1"], signal.SIGCONT)
    archive_all(source)
    begun = max(objects(source, "pieces"), key=lambda it: it.stat().st_size)

    enough, deadline = loopback_bytes() + PAIRS * VALUE_BYTES * 2, now() + 60
    follower = standby.spawn([BIN / "countersign", "standby", "follow", *options])
    while loopback_bytes() < enough:
        assert now() < deadline, "the follower sends nothing"
        time.sleep(0.001)
    follower.kill()
    for payment in range(LATER):
        assert client("SET", f"later:{payment}", 100) == b"OK"
        archive_all(source)
    source.stop(list(source.processes))

    begun.unlink()
    advice = re.search(r"--allow torn-at-\d+", said := standby.cli("standby", "promote", *options).stderr)
    if not advice:
        verdict("is damaged" in said, f"the promotion says {said!r}")
    done = standby.cli("standby", "promote", *options, *advice[0].split())
    print(done.stdout + done.stderr, end="")
    kept = standby.conn()("EXISTS", *[f"later:{payment}" for payment in range(LATER)])
    verdict(
        done.returncode or kept == LATER, f"it exits {done.returncode}, with {kept} of {LATER} later payments"
    )
