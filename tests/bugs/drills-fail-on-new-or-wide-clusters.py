"""Drills pass on any sound cluster that is large enough for them.

Promise: docs/trust/drills.md. A drill exits 0 if nothing harmful took effect and each refusal was reported.
Trigger: `forged-deaths` just after a start, `denied-write` with five copies, and `funnel` with sites and few ranges.
Got: "was not reported", "lost 6 elections" and "gave up waiting until the drift warning is raised".
"""

from typing import Any

from kit import Cluster, isolate, verdict

isolate()
CASES: dict[str, dict[str, Any]] = {
    "forged-deaths": {"nodes": 6, "racks": 6, "ranges": 16},
    "denied-write": {"nodes": 7, "racks": 7, "ranges": 16, "copies": 5},
    "funnel": {"nodes": 9, "racks": 9, "ranges": 24, "sites": 3},
}

failed = {}
for number, (name, shape) in enumerate(CASES.items()):
    with Cluster(memory="128MiB", base_port=7000 + 100 * number, **shape) as c:
        done = c.cli(name, "--dir", c.dir, "--patience=40s", program="countersign-drill", timeout=200)
        assert done.returncode in (0, 1), done.stderr
        if done.returncode:
            failed[name] = [line for line in done.stdout.splitlines() if "PROBLEM" in line]
verdict(not failed, f"these failed: {failed}")
