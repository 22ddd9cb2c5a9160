"""A drain that waits for a settlement gives no reason.

Promise: docs/operate/cli.md: `blocked` says why moves cannot go on.
Trigger: a node is drained while a row of its range is in dispute.
Expected: `wait` names the dispute, and the drain ends once that is settled.
Happens: `wait` shows only a range to move, for ever.
"""

from kit import Cluster, isolate, verdict
from kit_operators import draft, enrol, must, open_dispute, waits

isolate()
with Cluster(nodes=3, racks=3, ranges=1, balance_moves_per_minute=0, memory="128MiB") as c:
    reader = ["--key", c.dir / "keys/backup.key"]
    open_dispute(c, "balance", "n2", "n3")
    c.start("n3")
    c.enact("add", enrol(c, "node", "n4", "r4", 7104))
    c.start("n4")
    c.enact("drain", "n1")
    said = waits(c, 10).stderr.strip()
    proposal, _ = draft(c, "settle", c.ask("disputes", *reader)["disputes"][0]["id"], "--keep", "n1", *reader)
    must(c.cli("submit", proposal, *reader))
    must(waits(c, 60))
    verdict("draft settle" in said and not c.ask("status")["blocked"], said.splitlines()[-1])
