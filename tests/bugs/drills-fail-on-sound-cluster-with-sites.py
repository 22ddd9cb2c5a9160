"""The drills `aim-at-key` and `hidden-moves`, the manual's own example, fail on a sound cluster that has sites.

Promise: docs/trust/drills.md. A drill exits 0 if nothing harmful took effect and each refusal was reported.
Trigger: `countersign dev --sites 3`, and then the drills.
Expected: they exit 0.
Happens: they exit 1, with "met another check: R5: one site would hold too many of the range's copies". The drills pick
a node outside the window in any site, and expect R6, but the rules check the site first. `forced-merge` does the same.
CONTROL=1: no sites.
"""

import os
from typing import Any

from kit import Cluster, isolate, verdict

isolate()

SITES: dict[str, Any] = {} if os.environ.get("CONTROL") else {"sites": 3}

with Cluster(nodes=9, racks=9, ranges=48, memory="128MiB", **SITES) as c:
    for name in ("aim-at-key", "hidden-moves", "hidden-moves"):
        done = c.cli(name, "--dir", c.dir, program="countersign-drill", timeout=100)
        assert done.returncode in (0, 1), done.stderr
        if done.returncode:
            verdict(
                False,
                f"{name}: {[line for line in done.stdout.splitlines() if 'PROBLEM' in line or 'FAILED' in line]}",
            )
    verdict(True, "the drills pass")
