"""A rebuilt range waits for `draft vouch` if its second voter was paused for `dead_after` while the third is down.

Trigger: both other new voters are paused at `submit`. One is killed, and the other goes on 5 s later.
Expected: the keys take writes on the two live voters.
Happens: the second was declared dead, so `Presence::covers` fails, and it will not take the survivor's image alone.
CONTROL=1: it goes on at once.
"""

import signal
import time

from kit import Cluster, isolate, verdict
from kit_log import CONTROL
from kit_operators import draft, fill, must, patiently, waits

isolate()
with Cluster(nodes=6, racks=6, ranges=1, memory="128MiB", dead_after="3s", balance_moves_per_minute=0) as c:
    fill(c.conn(), [("k", 1)])
    lost = c.ask("locate", "k")["voters"]
    c.stop(lost)
    c.enact("waiver", *lost)
    must(waits(c, 40, "--dead", *lost))
    proposal, said = draft(c, "rebuild", *lost, allow=["empty"])
    victim, second = (name for name in c.named(role="node") if name not in lost and name not in said)
    c.send([victim, second], signal.SIGSTOP)
    must(c.cli("submit", proposal, "--allow", "empty"))
    c.stop([victim])
    time.sleep(0 if CONTROL else 5)
    print(second, "goes on:", {node["name"]: node["state"] for node in c.ask("status")["nodes"]})
    c.send([second], signal.SIGCONT)
    reply = patiently(c, 20, "SET", "k", 2)
    verdict(reply == b"OK", f"with two of three voters up, SET gives {reply!r}")
