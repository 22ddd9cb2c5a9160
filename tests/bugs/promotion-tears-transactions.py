"""A promotion opens half of a beat, if the follower died in that beat and the archive has lost it.

Promise: After an unplanned switch the books balance: each transaction is whole or absent.
Trigger: the follower is killed while it sends a large beat. The promotion then reads an archive that ends just
before that beat, as a mirror does that was a second behind when the first site was lost.
Expected: the promotion is refused, as it is once any range has finished the beat, or every pair of keys is equal.
Happens: it exits 0, and some transactions have one of their two keys. A range takes a beat's values before
its stage changes, so nothing shows that it has begun.
CONTROL=1: the archive keeps its end.
"""

import os
import signal
import time
from pathlib import Path

from kit import BIN, Cluster, isolate, now, verdict
from kit_feed import archive_all, make_standby, objects

isolate()

PAIRS, VALUE_BYTES = 300, 40_000


def loopback_bytes() -> int:
    return int(Path("/proc/self/net/dev").read_text().partition("lo:")[2].split()[0])


with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    options = make_standby(source, standby)
    # So that one beat has all the writes.
    source.send(["feeder1"], signal.SIGSTOP)
    client = source.conn()
    for pair in range(PAIRS):
        value = os.urandom(VALUE_BYTES)
        assert client("MSET", f"{{alice}}:out:{pair}", value, f"{{bob}}:in:{pair}", value) == b"OK"
    source.send(["feeder1"], signal.SIGCONT)
    archive_all(source)
    source.stop(list(source.processes))

    # A third of the beat, since each key goes to three copies.
    enough, deadline = loopback_bytes() + PAIRS * VALUE_BYTES * 2, now() + 60
    follower = standby.spawn([BIN / "countersign", "standby", "follow", *options])
    while loopback_bytes() < enough:
        assert now() < deadline, "the follower sends nothing"
        time.sleep(0.001)
    follower.kill()
    follower.wait()

    if not os.environ.get("CONTROL"):
        large = objects(source, "pieces")[0].name.partition("-")[0]
        for manifest in objects(source, "beats"):
            if manifest.name >= large:
                manifest.unlink()
    done = standby.cli("standby", "promote", *options)
    print(done.stdout + done.stderr)
    if done.returncode:
        verdict(not os.environ.get("CONTROL"), "the promotion was refused")
    client = standby.conn()
    torn = sum(client("EXISTS", f"{{alice}}:out:{pair}", f"{{bob}}:in:{pair}") == 1 for pair in range(PAIRS))
    verdict(not torn, f"{torn} of {PAIRS} transactions have one of their two keys")
