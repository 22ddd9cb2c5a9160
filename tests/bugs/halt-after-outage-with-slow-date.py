"""After an outage of two approvers, the log stays halted for as long again if they return with a date that
is behind.

Promise: the log goes on while three approvers run, and a lost node is repaired with no operator. Where dates
are behind the log's time, it "runs at half speed" (docs/trust/command-log.md); "the approver with the earliest date
can always get a block accepted" (control/approver/src/clock.rs).

Trigger: a3 and a4 are down for 75 s, and start again with a date that is an hour behind. All four now run and
hear each other. A node is then lost.

Expected: blocks are made again within seconds, and the node is declared dead after `dead_after` (2 s).
What happens: no block is made for about a minute more: the length of the outage, less 12 s. After an outage
of a night, it is another night.

CONTROL=1 has the same wrong dates, after an outage of 2 s.
"""

import time

from kit import Cluster, isolate, now, until, verdict
from kit_log import CONTROL, Dates, holds_within, status

isolate()

with Cluster(nodes=4, racks=4, ranges=8, memory="256MiB", dead_after="2s") as c:
    dates = Dates(c.scratch)
    until(lambda: status(c).get("log_height"), 20, "a first block")
    c.stop(["a3", "a4"])
    time.sleep(2 if CONTROL else 75)
    for name in ("a3", "a4"):
        dates.set(name, -3600)
        c.start(name, env=dates.env(name))
    time.sleep(2)
    c.stop(["n1"])
    height, start = status(c)["log_height"], now()
    died = holds_within(lambda: any(node["state"] == "dead" for node in status(c).get("nodes", [])), 40)
    verdict(
        died,
        f"after {now() - start:.0f} s the log has grown by {status(c)['log_height'] - height} blocks, and n1 is {'' if died else 'not '}dead",
    )
