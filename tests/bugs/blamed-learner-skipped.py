"""A lost node is repaired with no operator, and a destination that stalls cannot block
that.

Trigger: four nodes and one range. A voter dies, and the only other node is paused for a few seconds just as
it becomes the destination. Expected: the repair ends soon after that node is back, as with CONTROL=1, which
does not pause it. Happens: the range skips that node for ten times `dead_after`, and stays a copy short
meanwhile.
"""

import os
import signal
import time

from kit import Cluster, isolate, now, verdict

isolate()
with Cluster(nodes=4, racks=4, ranges=1, dead_after="10s", balance_moves_per_minute=0) as c:
    assert c.conn()("SET", "balance", 1) == b"OK"
    voters = lambda: c.ask("locate", "balance")["voters"]
    dead, [spare] = voters()[0], set(c.named(role="node")) - set(voters())
    c.stop([dead])
    time.sleep(9.7)
    if not os.environ.get("CONTROL"):
        c.send([spare], signal.SIGSTOP)
    time.sleep(6)
    c.send([spare], signal.SIGCONT)
    start = now()
    while dead in voters() and now() - start < 130:
        time.sleep(1)
    verdict(
        now() - start < 20,
        f"repaired {now() - start:.0f} s after the destination was back; alerts {sorted({a['kind'] for a in c.ask('alerts')})}",
    )
