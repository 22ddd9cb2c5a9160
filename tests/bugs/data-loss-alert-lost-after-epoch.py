"""After an epoch, an alert that the kept approver did not report itself reaches no other, and is then lost.

Promise: "An alert stays listed for good"; a rebuild raises `possible-data-loss`; one approver
cannot hide an alert.
Trigger: a1 is down while a range is rebuilt, comes back and catches up. The other three approvers are lost,
and an epoch on a1's whole log replaces them. Then a1 is replaced too, as `draft epoch` advises for a kept
approver that is suspect.
Expected: `possible-data-loss` stays. Happens: it is gone from `alerts` and `health`, though the log holds
the rebuild.
CONTROL=1: a1 is up during the rebuild.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_operators import draft, enrol, must, waits

isolate()
CONTROL = os.environ.get("CONTROL")

with Cluster(nodes=6, racks=6, ranges=1, memory="128MiB", dead_after="3s", balance_moves_per_minute=0) as c:

    def is_shown(when: str) -> bool:
        is_listed = any(it["kind"] == "possible-data-loss" for it in c.ask("alerts"))
        print(f"{when}: in alerts {is_listed}, in health", "possible-data-loss" in c.cli("health").stdout)
        return is_listed

    must(waits(c, 30))
    _, *lost = c.ask("locate", "pay")["voters"]
    c.stop(lost)
    must(waits(c, 30, "--dead", *lost))
    if not CONTROL:
        c.stop(["a1"], signal.SIGTERM)
    c.enact("rebuild", *lost)
    time.sleep(3)
    if not CONTROL:
        c.start("a1")
    must(waits(c, 60))
    time.sleep(6)
    assert is_shown("after the rebuild")
    gone = ["a2", "a3", "a4"]
    c.stop(gone)
    new = {f"a{n}": enrol(c, "approver", f"a{n}", f"control{n}", 7100 + n) for n in (5, 6, 7)}
    must(c.cli("submit", draft(c, "epoch", "--retire", *gone, "--add", *new.values())[0]))
    for name in new:
        c.start(name)
    must(waits(c, 40))
    time.sleep(8)
    is_shown("after the epoch")
    c.enact("replace", "a1", enrol(c, "approver", "a8", "control8", 7108))
    if c.runs("a1"):
        c.stop(["a1"], signal.SIGTERM)
    c.start("a8")
    must(waits(c, 40))
    time.sleep(8)
    verdict(is_shown("without a1"), "whether possible-data-loss is still listed")
