"""A restore that is running while its range is rebuilt exits 0 with the full count, and many of its keys are missing.

Promise: docs/operate/backup.md: clients see a restore whole or not at all. After a rebuild from a copy that was
behind, the tool exits 1, "since it cannot answer for the others".
Trigger: one voter stops early in the load of a range. The two others are lost later in that load. The first comes
back, and operators rebuild from it while `restore` is still retrying, which it does for two minutes.
Expected: the restore fails, or every key of the backup is served.
Happens: it prints "restored 4000 keys", exits 0, and opens the keys. Those that it loaded between the two failures
read as nil. A load changes no stage, so the survivor is still `Writing`, and the tool goes on from its own place.
CONTROL=1: the survivor stays up.
"""

import os
import signal
import subprocess
import time

from kit import BIN, Cluster, isolate, now, verdict
from kit_operators import fill, must, waits
from kit_operators_lab import SECOND, SMALL, rebuild, written

isolate()

away = not os.environ.get("CONTROL")
keys = [f"account:{number:05}" for number in range(4000)]
with (
    Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as source,
    Cluster(nodes=6, racks=6, ranges=1, **SMALL, **SECOND) as c,
):
    fill(source.conn(), ((key, os.urandom(10_000)) for key in keys))
    place = source.scratch / "backup"
    digest = source.ask("backup", "create", "--to", place)["digest"]
    source.stop(list(source.processes))

    located = c.ask("locate", keys[0])
    *lost, survivor = located["voters"]
    c.enact("hold", survivor, "--for", "10m")
    restore = c.spawn(
        [BIN / "countersign", "restore", "--dir", c.dir, "--from", place, "--digest", digest],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )

    def load_some() -> None:
        """The pauses only make the timing certain."""
        before, deadline = min(written(c, name) for name in lost), now() + 30
        restore.send_signal(signal.SIGCONT)
        while min(written(c, name) for name in lost) < before + 8_000_000:
            assert now() < deadline and restore.poll() is None, "the restore loads nothing"
        restore.send_signal(signal.SIGSTOP)
        time.sleep(0.3)

    load_some()
    if away:
        c.stop([survivor], signal.SIGTERM)
    load_some()
    c.stop(lost)
    restore.send_signal(signal.SIGCONT)
    if away:
        c.start(survivor)
    try:
        rebuild(c, lost)
    except RuntimeError as refusal:
        assert "restore" in str(refusal), refusal
        verdict(True, f"the rebuild was refused: {refusal}")
    output = restore.communicate(timeout=100)[0]
    print(output)
    if restore.returncode:
        verdict(True, "the restore says that it failed")
    must(waits(c, 60))
    found = c.conn().pipe([("EXISTS", key) for key in keys])
    assert set(found) <= {0, 1}, set(found)
    verdict(
        not found.count(0), f"the restore exits 0, and {found.count(0)} of its {len(keys)} keys are missing"
    )
