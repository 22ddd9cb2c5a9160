"""A promotion that is refused has already passed over a beat, so the next one, from a whole archive, is torn in silence.

Promise: docs/operate/feed.md: a standby passes no gap, and with `--after` "nothing is lost". "Try another copy of the archive."
Trigger: the follower is killed in a beat. A mirror lacks a piece of that beat, and one of a later beat. Operators allow
`torn-at-N` on the mirror, and the promotion is refused for the second piece. They do not allow that loss, but reach the
feeders' own archive, and promote from it with --after.
Expected: the standby equals the first cluster, or the promotion says that it does not.
Happens: it exits 0 with no warning, and transactions have one of their two keys. The refused run had moved the stages on.
CONTROL=1: the run with --allow is left out.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from kit import BIN, Cluster, isolate, now, verdict
from kit_feed import archive_all, make_standby, objects
from kit_restore_lab import stamp

isolate()

PAIRS, VALUE_BYTES = 300, 40_000
OUT, IN = "!out:%d", "~in:%d"


def loopback_bytes() -> int:
    return int(Path("/proc/self/net/dev").read_text().partition("lo:")[2].split()[0])


with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    options, client = make_standby(source, standby), source.conn()
    source.send(["feeder1"], signal.SIGSTOP)  # So that one beat has all the transactions.
    for pair in range(PAIRS):
        assert client("MSET", OUT % pair, 1, IN % pair, os.urandom(VALUE_BYTES)) == b"OK"
    source.send(["feeder1"], signal.SIGCONT)
    archive_all(source)
    begun = max(objects(source, "pieces"), key=lambda it: it.stat().st_size)

    enough, deadline = loopback_bytes() + PAIRS * VALUE_BYTES * 2, now() + 60
    follower = standby.spawn([BIN / "countersign", "standby", "follow", *options])
    while loopback_bytes() < enough:
        assert now() < deadline, "the follower sends nothing"
        time.sleep(0.001)
    follower.kill()
    assert client("SET", "last", os.urandom(100_000)) == b"OK"
    archive_all(source)

    archive, mirror = source.dir / "feed", source.scratch / "mirror"
    shutil.copytree(archive, mirror)
    for piece in begun, objects(source, "pieces")[-1]:
        (mirror / piece.relative_to(archive)).unlink()
    from_mirror = (
        "standby",
        "promote",
        "--allow=unfenced",
        *[mirror if it == archive else it for it in options],
    )
    advice = re.search(r"--allow torn-at-\d+", said := standby.cli(*from_mirror).stderr)
    assert advice or "is damaged" in said, said
    if advice and not os.environ.get("CONTROL"):
        refused = standby.cli(*from_mirror, *advice[0].split())
        print(refused.stdout + refused.stderr, end="")
        assert refused.returncode and "loss-after-" in refused.stderr

    done = standby.cli("standby", "promote", *options, "--after", stamp(), "--allow=unfenced")
    print(done.stdout + done.stderr, end="")
    if done.returncode:
        verdict(advice and not os.environ.get("CONTROL"), "the promotion was refused")
    client = standby.conn()
    torn = sum(client("EXISTS", OUT % pair, IN % pair) != 2 for pair in range(PAIRS))
    verdict(not torn, f"{torn} of {PAIRS} acknowledged transactions lack a key")
