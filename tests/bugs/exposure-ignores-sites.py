"""`audit --exposure` works out chance and the legal maximum as if the cluster had no sites.

Promise: docs/operate/cli.md: it shows "what those nodes hold, beside chance and the legal maximum".
docs/trust/placement.md: one of three sites holds one copy of each range, whatever a coordinator does.
Trigger: the nodes that are named are those of one site.
Expected: neither chance nor legal moves give them a majority of any range.
Happens: chance gives them 23% of the ranges, and legal moves about 30%. For a node of each site the error goes the
other way, so an untouched cluster shows about three times as many ranges wholly on them as "chance" would.
CONTROL=1: the cluster has three racks in place of the sites.
"""

import os
from typing import Any

from kit import Cluster, isolate, verdict
from kit_operators_lab import SMALL

isolate()

control = os.environ.get("CONTROL")
layout: dict[str, Any] = {"racks": 3} if control else {"racks": 9, "sites": 3}
with Cluster(nodes=9, ranges=600, **layout, **SMALL) as c:
    nodes = c.named(role="node", **({"rack": "r1"} if control else {"site": "s1"}))
    exposure = c.ask("audit", "--exposure", ",".join(nodes))["exposure"]
    majorities = {row: exposure[row]["majority"] for row in ("now", "by_chance", "within_windows")}
    verdict(not majorities["by_chance"], f"ranges with a majority on {nodes}: {majorities}")
