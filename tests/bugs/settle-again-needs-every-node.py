"""`submit` fails for a settlement of which a ruling has ended already, while any node is down.

Promise: docs/operate/operating.md: `submit` returns once the change is in force, and is safe to repeat.
Trigger: a settlement is in force, and is submitted again while the range's third voter is still down.
Expected: "these disputes had ended already".
Happens: "n3 did not answer; submit it again when they do", and exit 1.
CONTROL=1 starts that voter first.
"""

import os

from kit import Cluster, isolate, verdict
from kit_operators import draft, must, open_dispute, waits

isolate()
with Cluster(nodes=3, racks=3, ranges=1, balance_moves_per_minute=0, memory="128MiB") as c:
    reader = ["--key", c.dir / "keys/backup.key"]
    open_dispute(c, "balance", "n2", "n3")
    proposal, _ = draft(c, "settle", c.ask("disputes", *reader)["disputes"][0]["id"], "--keep", "n1", *reader)
    must(c.cli("submit", proposal, *reader))
    if os.environ.get("CONTROL"):
        c.start("n3")
        must(waits(c, 30))
    again = c.cli("submit", proposal, *reader)
    verdict(not again.returncode, f"exit {again.returncode}: {again.stderr.strip()}")
