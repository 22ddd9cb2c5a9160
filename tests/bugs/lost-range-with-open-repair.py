"""A range that lost every copy holds up the rebuild of all others, if a repair of it had been ordered.

Promise: `draft rebuild` leaves out a range with no copy, until operators add `--allow empty`.
Trigger: a range's three nodes fail together, and one is declared dead before the others.
Expected: the draft rebuilds the other ranges, and a second one with `--allow empty` makes this one serve.
What happens: the repair's destination is taken for a survivor, and the first draft stops.
CONTROL=1: all three are declared dead together.
"""

import os

from kit import Cluster, Err, isolate, until, verdict
from kit_operators import draft, must, patiently, waits

isolate()

with Cluster(nodes=7, racks=7, ranges=24, dead_after="3s", memory="128MiB") as c:
    until(lambda: c.conn()("SET", "k", 1) == b"OK", 20, "a write")
    lost = c.ask("locate", "k")["voters"]
    held = lost if os.environ.get("CONTROL") else lost[1:]
    c.enact("hold", *held, "--for", "10m")
    c.stop(lost)
    if not os.environ.get("CONTROL"):
        until(lambda: c.ask("locate", "k")["moving_to"], 30, "the order of a repair")
    c.enact("waiver", *held)
    c.enact("hold", *held, "--for", "0s")
    must(waits(c, 60, "--dead", *lost))
    if (done := c.cli("draft", "rebuild", *lost)).returncode:
        verdict(False, done.stderr.strip())
    c.enact("rebuild", *lost)
    assert isinstance(c.conn()("GET", "k"), Err)
    must(c.cli("submit", draft(c, "rebuild", *lost, allow=["empty"])[0], "--allow", "empty"))
    reply = patiently(c, 30, "SET", "k", 2)
    verdict(reply == b"OK", f"after the second rebuild, SET gives {reply!r}")
