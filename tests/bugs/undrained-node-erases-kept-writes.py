"""A stopped node whose drain was called off erases the dropped writes that it keeps, with no `kept` slip.

Promise: "Retiring one that keeps dropped writes needs `--allow kept`" (CHANGELOG).
Trigger: a node that keeps dropped writes is drained and stopped. Operators undrain it, retire it, and start it once.
Got: the draft goes by the charter, in which the node no longer drains. The node goes by its own disk, and erases it.
CONTROL=1 does not undrain it, and the draft stops with the slip.
"""

import os
import signal
import time

from kit import Cluster, isolate
from kit_old_disks import keep_a_dropped_write, retire_with_kept_write
from kit_operators import must, waits

isolate()
with Cluster(nodes=4, racks=4, ranges=2, dead_after="3s", balance_moves_per_minute=0) as c:
    dark = keep_a_dropped_write(c)
    c.enact("drain", dark)
    must(waits(c, 90))
    time.sleep(2)
    c.stop([dark], signal.SIGTERM)
    must(waits(c, 30, "--dead", dark))
    if not os.environ.get("CONTROL"):
        c.enact("undrain", dark)
    retire_with_kept_write(c, dark)
