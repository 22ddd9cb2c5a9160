"""A false stamp that a reader's key left under an earlier release still stops the feed after the upgrade.

Promise: docs/trust/threat-model.md. A replaced key "does nothing new".
Trigger: on the earlier release (COUNTERSIGN_FORMAT_6) a reader seals a stamp whose beat is far ahead. All are upgraded.
Expected: later writes reach the feed. It has each write from before the upgrade, or shows a gap.
Happens: a range's stamps never go back, and no pulse is genuine for that beat.
KILL=1: one node is killed for the upgrade, and so replays entries that the others have applied.
CONTROL=1: the same steps, and the stamp is left as it is. There must then be no gap.
"""

import os
import signal
import time
from pathlib import Path

from kit import BIN, Cluster, Conn, Err, isolate, now, verdict
from kit_control_lab import back_up_with_stamp
from kit_feed import feed_address
from kit_operators import fill
from kit_ranges_lab import differences
from kit_store_lab import stop_all

isolate()

OLD = Path(os.environ["COUNTERSIGN_FORMAT_6"])

with Cluster(OLD, nodes=3, racks=3, ranges=2, feeders=1, memory="256MiB") as c:
    conn = c.conn()
    back_up_with_stamp(c, conn, lambda beat, count: (1 << 62, count))
    c.send(["feeder1"], signal.SIGCONT)
    c.enact("revoke", "backup")
    fill(conn, [("payment:before", 100), ("0", 0)])
    if os.environ.get("KILL"):
        time.sleep(1)
        c.stop(["n1"])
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
        reader = Conn(feed_address(c), c.password)
        entries = reader("XRANGE", "feed:payment", "-", "+")
        if has_gap := isinstance(entries, Err) and entries.startswith("FEEDGONE"):
            entries = reader("XRANGE", "feed:payment", f"({entries.split()[-1]}", "+")
        if not isinstance(entries, Err) and any(b"payment" in fields for _, fields in entries):
            may_have_gap = not os.environ.get("CONTROL")
            has_earlier = any(b"payment:before" in fields for _, fields in entries)
            verdict(
                (may_have_gap if has_gap else has_earlier) and not differences(c),
                f"the feed has the later writes; gap: {has_gap}; the earlier write: {has_earlier}; {differences(c)}",
            )
    print(c.cli("health").stdout)
    verdict(False, f"20 s after the upgrade, the feed has no later write, and ends with {entries[-1:]}")
