"""An inventory from before the feeder was added retires the last feeder, with no slip.

Promise: docs/operate/operating.md: "An inventory cannot bring back a key, operators or a right that the charter has
ended, or turn the feed off".
Trigger: operators keep an inventory that lacks the feeder's entry, and append a node to it.
Expected: `draft apply` refuses it.
Happens: it is drafted, signed and submitted with no `--allow`, and nothing more is archived.
CONTROL=1: the inventory has the feeder's entry, and lacks only its `feeds`.
"""

import os

from kit import Cluster, isolate, verdict
from kit_feed import archive_all
from kit_operators import draft, enrol, must
from kit_operators_lab import submit

isolate()

with Cluster(nodes=5, racks=5, ranges=2, memory="128MiB", feeders=1) as c:
    archive_all(c)
    text = must(c.cli("charter", "--fetch", "--inventory"))
    if os.environ.get("CONTROL"):
        text = text.replace("feeds = true", "")
    text = "\n\n".join(entry for entry in text.split("\n\n") if "feeds = true" not in entry)
    (inventory := c.scratch / "inventory.toml").write_text(
        text + "\n" + enrol(c, "node", "n6", "r6", 7106).read_text()
    )
    try:
        proposal, review = draft(c, "apply", inventory)
        print(review, must(submit(c, proposal, "--within", "15s")))
    except RuntimeError as refusal:
        assert "feed" in str(refusal), refusal
        verdict(True, str(refusal))
    verdict(
        "feeds = true" in must(c.cli("charter", "--fetch", "--inventory")),
        "no feeder is left, and no command stopped",
    )
