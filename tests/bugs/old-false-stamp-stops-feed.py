"""A false stamp that a reader's key left under an earlier release still stops the feed after the upgrade.

Promise: docs/trust/threat-model.md. A replaced key "does nothing new".
Trigger: on the earlier release (COUNTERSIGN_FORMAT_6) a reader seals a stamp whose beat is far ahead. All are upgraded.
Expected: later writes reach the feed.
Happens: a range's stamps never go back, and no pulse is genuine for that beat.
CONTROL=1: the same steps, and the stamp is left as it is.
"""

import os
import signal
import time
from pathlib import Path

from kit import BIN, Cluster, Conn, Err, isolate, now, verdict
from kit_control_lab import back_up_with_stamp
from kit_feed import feed_address
from kit_operators import fill
from kit_store_lab import stop_all

isolate()

OLD = Path(os.environ["COUNTERSIGN_FORMAT_6"])

with Cluster(OLD, nodes=3, racks=3, ranges=2, feeders=1, memory="256MiB") as c:
    conn = c.conn()
    back_up_with_stamp(c, conn, lambda beat, count: (1 << 62, count))
    c.send(["feeder1"], signal.SIGCONT)
    c.enact("revoke", "backup")
    stop_all(c)
    c.bin = BIN
    for name in list(c.processes):
        c.start(name)
    time.sleep(5)
    conn = c.conn()

    start = now()
    while now() - start < 20:
        fill(conn, [("payment", 100)])
        time.sleep(2)
        entries = Conn(feed_address(c), c.password)("XRANGE", "feed:payment", "-", "+")
        if not isinstance(entries, Err) and any(b"payment" in fields for _, fields in entries):
            verdict(True, "the feed has the later writes")
    print(c.cli("health").stdout)
    verdict(False, f"20 s after the upgrade, the feed has no later write, and ends with {entries[-1:]}")
