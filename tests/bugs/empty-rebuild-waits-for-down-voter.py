"""A range that is rebuilt with `--allow empty` never begins if one of its two other new voters goes down at
that time.

Promise: a range serves with one voter down, and a dead node's copies are replaced.
Trigger: a range loses all three copies. One of the voters that the rebuild gives it, not the survivor, fails
just before `submit`.
Expected: the keys take writes on the two live voters, and the dead one is replaced.
CONTROL=1: that voter fails 5 s after `submit`.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_operators import draft, fill, must, patiently, waits

isolate()

CONTROL = os.environ.get("CONTROL")

# The pause lasts as long as `submit`. One of `dead_after` is the case of rebuilt-range-waits-after-pause.
with Cluster(nodes=7, racks=7, ranges=1, memory="128MiB", dead_after="6s", balance_moves_per_minute=0) as c:
    fill(c.conn(), [("k", 1)])
    lost = c.ask("locate", "k")["voters"]
    c.stop(lost)
    c.enact("waiver", *lost)
    must(waits(c, 40, "--dead", *lost))
    proposal, said = draft(c, "rebuild", *lost, allow=["empty"])
    print(said)
    left = [name for name in c.named(role="node") if name not in lost]
    # The voters are not known beforehand, so two candidates are paused, and then all but one new voter go on.
    others = [name for name in left if name not in said]
    paused = [] if CONTROL else others[:2]
    c.send(paused, signal.SIGSTOP)
    must(c.cli("submit", proposal, "--allow", "empty"))
    voters = c.ask("locate", "k")["voters"]
    victim = next(name for name in paused or others if name in voters)
    time.sleep(5 if CONTROL else 0)
    c.stop([victim])
    c.send([name for name in paused if name != victim], signal.SIGCONT)
    print("voters", voters, "down", victim)
    reply = patiently(c, 30, "SET", "k", 2)
    if reply != b"OK":
        print(
            c.cli("health").stdout,
            c.cli("status").stdout,
            c.cli("draft", "rebuild", victim, "--allow", "empty").stderr,
        )
        if os.environ.get("RETIRE"):
            c.enact("retire", victim)
        else:
            c.start(victim)
        print("after its return or retirement:", patiently(c, 15, "SET", "k", 2))
    verdict(reply == b"OK", f"with two of three voters up, SET gives {reply!r}")
