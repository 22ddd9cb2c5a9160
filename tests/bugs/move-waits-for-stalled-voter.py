"""A voter that stalls while its range is moving another copy is never replaced, and the move never ends.

Promise: docs/trust/rules.md: a copy is repaired if "a majority of the voters say that it is stalled", and a failed
copy goes first.
Trigger: one node, n1, loses its links to the other nodes, but still reaches the approvers, so it is never
declared dead. Within twice `dead_after` of that (two minutes by default), a move of one of its fellow voters
is ordered. Here it is a drain of n2.
Expected: every range calls n1 stalled and replaces its copy, as those with no move do.
Got: each range that had a move stays joint for good, with n1 as a voter and no copy to spare. The drain never
ends.
CONTROL=1 orders no move.
"""

import json
import os
import time

from kit import BIN, OLD, Cluster, isolate, now, until, verdict

isolate()
CONTROL = os.environ.get("CONTROL") == "1"
with Cluster(
    bin_dir=OLD if os.environ.get("OLD") else BIN,
    nodes=6,
    racks=6,
    ranges=24,
    dead_after="4s",
    balance_moves_per_minute=0,
) as c:
    nodes = c.named(role="node")
    c.prepare_cuts(nodes)
    keys = [f"key:{i * 2**32 // 24 + 99999:08x}" for i in range(24)]
    r = c.conn()
    until(lambda: all(x == b"OK" for x in r.pipe([("SET", k, "v") for k in keys])), 30, "writes")
    until(lambda: c.ask("status")["under_replicated"] == 0, 30, "whole")
    votes = lambda name, key: name in json.dumps(c.ask("locate", key)["voters"])
    left = [key for key in keys if votes("n1", key)]
    held = len(left)
    c.cut(*[("n1", other) for other in nodes if other != "n1"])
    if not CONTROL:
        c.enact("drain", "n2")
    start = now()
    while left and now() - start < float(os.environ.get("WAIT", 100)):
        r.pipe([("SET", k, "w") for k in keys])
        time.sleep(1)
        left = [key for key in left if votes("n1", key)]
    if left:
        print(c.ask("locate", left[0]), c.cli("health").stdout, sep="\n")
    verdict(
        not left,
        f"{now() - start:.0f} s after n1 was cut off (dead_after is 4 s), it votes in {len(left)} of its {held} ranges; {c.ask('status')['moves_open']} moves are open",
    )
