"""In a cluster with sites, the guide's epoch stops with a false alarm that names nothing.

Promise: docs/operate/operating.md, "Two approvers are lost": `draft epoch --retire a3 a4 --add approvers.toml`
restarts the log. The slip `undo` is for an epoch that would undo an amendment, such as a revocation.
Trigger: the new approvers were enrolled with `--site`, as the guide's "Spread over three sites" asks.
Expected: the draft succeeds.
Happens: "the epoch does not keep all of charter 0: ." Drafter, signers and submitter must all add `--allow undo`,
which also turns off the real check.
CONTROL=1: the cluster has no sites.
"""

import os
from typing import Any

from kit import Cluster, isolate, verdict
from kit_operators import must
from kit_operators_lab import SMALL, said

isolate()

has_sites = not os.environ.get("CONTROL")
layout: dict[str, Any] = {"sites": 3} if has_sites else {}
with Cluster(nodes=3, racks=3, ranges=2, **SMALL, **layout) as c:
    c.stop(["a3", "a4"])
    entries = c.scratch / "approvers.toml"
    for number, old in [(5, "a3"), (6, "a4")]:
        place = ["--rack", f"control{number}", "--address", f"127.0.0.1:710{number}"]
        place += ["--site", c.processes[old]["site"]] if has_sites else []
        with entries.open("a") as file:
            file.write(
                must(c.cli("enrol", "approver", f"a{number}", *place, "--key", c.scratch / f"a{number}.key"))
            )
    done = c.cli("draft", "epoch", "--retire", "a3", "a4", "--add", entries)
    assert not done.returncode or "--allow undo" in done.stderr, done.stderr
    verdict(not done.returncode, said(done))
