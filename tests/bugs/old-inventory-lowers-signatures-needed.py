"""An old inventory with one operator appended takes back a decision on how many must sign.

Promise: `draft apply` refuses an inventory that brings back "an earlier set of operators or number of signatures".
Trigger: operators raise the signatures needed from 2 to 3. Later they append a new operator to the inventory they kept.
Expected: the draft stops.
Happens: it passes with no slip, and two operators can sign again.
CONTROL=1: they append a reader.
"""

import os

from kit import Cluster, isolate, verdict
from kit_operators import draft, must
from kit_operators_lab import SMALL, submit

isolate()

with Cluster(nodes=3, racks=3, ranges=2, **SMALL) as c:
    text = must(c.cli("charter", "--fetch", "--inventory"))
    key = must(c.cli("key", "new", c.scratch / "dev")).strip()
    c.enact("operators", "--add", f"dev={key}", "--needed", 3)
    entry = must(
        c.cli(
            "enrol", "reader" if os.environ.get("CONTROL") else "operator", "eve", "--key", c.scratch / "eve"
        )
    )
    (inventory := c.scratch / "inventory.toml").write_text(f"{text}\n{entry}")
    try:
        proposal, review = draft(c, "apply", inventory)
    except RuntimeError as refusal:
        assert "out of date" in str(refusal) or "--allow" in str(refusal), refusal
        verdict(True, str(refusal))
    c.run("sign", proposal, "--charter", c.dir / "charter", "--key", c.dir / "keys/operator3.key")
    print(review, must(submit(c, proposal)))
    c.enact("acknowledge")
    verdict(False, "two operators have enacted an amendment")
