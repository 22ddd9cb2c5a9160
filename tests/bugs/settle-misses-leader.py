"""A signed settlement never takes effect if the range is led by the copy that its repair made, so the key
stays DISPUTED.

Promise: `draft settle` ends any dispute.
Trigger: a voter is lost, a value is altered in another's memory, and a dispute opens. The range is repaired,
as usual after `dead_after`. The new copy has no version of the row, and here is the range's usual leader, as
it is for one range in three. Operators settle as docs/trust/second-opinions.md says.
Expected: `submit` ends the dispute, and GET gives the chosen value.
What happens: `submit` sends the settlement only to nodes that show a version, and only the leader can log it.
It fails after `--within` with "some copies have yet to take it: check that `countersign locate` shows a
leader", however often it is repeated. `locate` shows a leader.
CONTROL=1: the key is in a range whose usual leader is one of the two old copies.
"""

import os
import time

from kit import Cluster, isolate, verdict
from kit_operators import draft, enrol, must, open_dispute, patiently, waits

isolate()

with Cluster(nodes=3, racks=3, ranges=3, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    key, reader = (
        "balance" if os.environ.get("CONTROL") else "zed:balance",
        ["--key", c.dir / "keys/backup.key"],
    )
    open_dispute(c, key, "n1", "n3")
    c.enact("add", enrol(c, "node", "n4", "r4", 7104))
    c.start("n4")
    must(waits(c, 30, "--dead", "n3"))
    must(waits(c, 60))
    time.sleep(5)
    (dispute,) = c.ask("disputes", *reader)["disputes"]
    print(dispute, c.ask("locate", key), sep="\n")
    proposal, _review = draft(c, "settle", dispute["id"], "--keep", "n2", *reader)
    for _ in range(2):
        done = c.cli("submit", proposal, "--within", "20s", *reader)
        print("submit:", done.returncode, done.stdout.strip(), done.stderr.strip())
    reply = patiently(c, 5, "GET", key)
    verdict(reply == b"EUR-0001000", f"after the settlement, GET gives {reply}")
