"""`standby promote --after` loses acknowledged writes if the first feeder's date is a little ahead.

Promise: With clients cut off first, `--after` waits until the archive has all their writes, and nothing is lost.
The manual asks for no agreement between clocks.
Trigger: the date of the feeder's machine is 5 s ahead. Clients stop, and operators run the manual's command, with the
present time of their own machine.
Expected: the promotion waits, or is refused, or the standby has every acknowledged write.
Happens: an old beat already carries a later time, so it does not wait. It exits 0 and says that it has every write.
The standby lacks those of the last beat, and can take no more of the feed.
CONTROL=1: the feeder's date is right.
"""

import os
import subprocess
import time
from typing import Any

from kit import BIN, Cluster, isolate, verdict
from kit_feed import make_standby
from kit_restore_lab import await_beat, control_date, dump, stamp

isolate()

size: dict[str, Any] = {"nodes": 3, "racks": 3, "ranges": 1}
with Cluster(**size, feeders=1) as source, Cluster(**size, port=6500, base_port=7500) as standby:
    control_date(source, "feeder1")(0 if os.environ.get("CONTROL") else 5)
    client = source.conn()
    await_beat(source)
    options = make_standby(source, standby)
    standby.spawn([BIN / "countersign", "standby", "follow", *options], stderr=subprocess.DEVNULL)
    time.sleep(2)

    # So that most of a second passes before the next.
    await_beat(source)
    payments = [b"{alice}:payment:%d" % number for number in range(100)]
    assert client.pipe([("SET", key, 1) for key in payments]) == [b"OK"] * len(payments)
    client.close()
    after = stamp()
    done = standby.cli("standby", "promote", *options, "--after", after, "--allow=unfenced")
    print(f"--after {after} exits {done.returncode}: {done.stdout}{done.stderr}", end="")
    if done.returncode:
        verdict(not os.environ.get("CONTROL"), "the promotion was refused")
    held = dump(standby)
    lost = [key for key in payments if key not in held]
    verdict(
        not lost, f"the promoted standby lacks {len(lost)} of the last {len(payments)} acknowledged writes"
    )
