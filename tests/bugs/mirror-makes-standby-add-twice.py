"""A standby applies a payment twice, if new feeders go on from a mirror of the archive that lacked its last beat.

Promise: With clients cut off first, `standby promote --after` gives the first cluster's data. No ADD is replayed
twice, and an archive that is not the standby's is refused.
Trigger: the feeders' site is cut off and then lost, with the archive and the follower. Its last beat was stored and
replayed, but neither the nodes nor the mirror heard of it. New feeders go on from the mirror, with no gap.
Expected: the promotion is refused, or the balances equal the first cluster's.
Happens: it exits 0, and the payment has been made twice. The mirror's beat has the same number and more records, and
only the range that is furthest behind has its hash compared with the archive.
CONTROL=1: the mirror has that last beat.
"""

import os
import shutil
import signal
import subprocess
import time
from typing import Any

from kit import BIN, Cluster, isolate, until, verdict
from kit_feed import make_standby, objects
from kit_restore_lab import stamp

isolate()

size: dict[str, Any] = {"nodes": 3, "racks": 3, "ranges": 2}
feeders = ["feeder1", "feeder2"]
with Cluster(**size, feeders=2) as source, Cluster(**size, port=6500, base_port=7500) as standby:
    source.prepare_cuts(["feeder1"])
    client, archive, mirror = source.conn(), source.dir / "feed", source.scratch / "mirror"
    assert client("MSET", "{alice}:balance", 100, "{bob}:balance", 0) == b"OK"
    options = make_standby(source, standby)

    # The pause only holds the beat open, so that the cut comes between its gathering and its manifest.
    source.send(["feeder2"], signal.SIGSTOP)
    assert client("ONCE", "p-1", "ATOMIC", "ADD", "{alice}:balance", -30, "ADD", "{bob}:balance", 30) == []
    time.sleep(3)
    shutil.copytree(archive, mirror)
    source.cut(*[("feeder1", node) for node in source.named(role="node")])
    before = len(objects(source, "beats"))
    source.send(["feeder2"], signal.SIGCONT)
    until(lambda: len(objects(source, "beats")) > before, 20, "the last beat")
    time.sleep(1)
    # The kernel would deliver a killed process's last messages, as a lost machine's does not.
    source.send(["feeder1"], signal.SIGSTOP)
    source.stop(["feeder2"])
    follower = standby.spawn([BIN / "countersign", "standby", "follow", *options], stderr=subprocess.PIPE)
    assert follower.stderr and follower.stderr.readline().startswith(b"following")
    time.sleep(1)
    follower.kill()

    if os.environ.get("CONTROL"):
        shutil.copytree(archive, mirror, dirs_exist_ok=True)
    assert client("SET", "{carol}:balance", 5) == b"OK"
    for name in feeders:
        argv = source.processes[name]["argv"]
        argv[argv.index("--to") + 1] = mirror
        argv[argv.index("--data-dir") + 1] += "-new"
        if "--listen" in argv:
            argv[argv.index("--listen") + 1] = "127.0.0.1:7400"
        source.start(name)
    time.sleep(3)
    done = standby.cli(
        "standby",
        "promote",
        *[mirror if it == archive else it for it in options],
        "--after",
        stamp(),
        "--allow=unfenced",
    )
    print(done.stdout + done.stderr, end="")
    if done.returncode:
        verdict(not os.environ.get("CONTROL"), "the promotion was refused")
    first, second = (c.conn()("MGET", "{alice}:balance", "{bob}:balance") for c in (source, standby))
    verdict(
        first == second, f"the balances are {first} in the first cluster, and {second} in the promoted one"
    )
