"""A node whose hold ran out long ago is never declared dead, because two approvers once started with a wrong
date.

Promise: a lost node is declared dead after `dead_after` and repaired with no operator. "Deaths and
maintenance holds go by steady clocks, and are not affected" by dates (docs/trust/command-log.md).

Trigger: operators hold n1 for 3 s, and the hold runs out. Later a3 and a4 restart, one after the other, with
a date that is a day behind, as a machine's is until its time service runs. Each date is corrected 2 s after
the start. Then n1 is killed.

Expected: n1 is dead after `dead_after` (2 s), and its ranges are repaired.
What happens: n1 stays `suspect` and nothing is repaired, for as long as the dates had been wrong by (a day
here; decades after a start in 1970). `status` blames a hold that is over.

CONTROL=1 restarts the two with the right date.
"""

import signal
import time

from kit import Cluster, isolate, verdict
from kit_log import CONTROL, Dates, holds_within

isolate()

with Cluster(nodes=5, racks=5, ranges=8, memory="256MiB", dead_after="2s") as c:
    dates = Dates(c.scratch)
    c.enact("hold", "n1", "--for", "3s", allow=["hold"])
    time.sleep(6)
    for name in ("a3", "a4"):
        c.stop([name], signal.SIGTERM)
        dates.set(name, 0 if CONTROL else -86400)
        c.start(name, env=dates.env(name))
        time.sleep(2)
        dates.set(name, 0)
        time.sleep(1)
    time.sleep(6)
    c.stop(["n1"])
    state = lambda: next(node["state"] for node in c.ask("status")["nodes"] if node["name"] == "n1")
    repaired = holds_within(lambda: state() == "dead" and c.ask("status")["under_replicated"] == 0, 45)
    print(c.cli("status").stdout)
    verdict(
        repaired, f"n1 is {state()}, and {c.ask('status')['under_replicated']} ranges are short of a copy"
    )
