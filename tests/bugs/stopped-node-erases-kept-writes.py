"""A drained node that is stopped before its retirement erases the dropped writes that it keeps, with no `kept` slip.

Promise: "Retiring one that keeps dropped writes needs `--allow kept`" (CHANGELOG); a node "keeps them until you
confirm its retirement" (docs/trust/second-opinions.md).
Trigger: the drained node is not running (and so is declared dead) when it is retired. It is then started once, as
the guide says.
CONTROL=1: the node runs, and the draft stops with the slip.
"""

import os
import signal

from kit import Cluster, isolate
from kit_old_disks import keep_a_dropped_write, retire_with_kept_write
from kit_operators import must, waits

isolate()
with Cluster(nodes=4, racks=4, ranges=2, dead_after="3s", balance_moves_per_minute=0) as c:
    dark = keep_a_dropped_write(c)
    c.enact("drain", dark)
    must(waits(c, 90))
    if not os.environ.get("CONTROL"):
        c.stop([dark], signal.SIGTERM)
        must(waits(c, 30, "--dead", dark))
    retire_with_kept_write(c, dark)
