"""After an epoch that voids some splits, the map lacks ranges for good: they are never repaired, and one
more loss stops their keys.

Promise: docs/trust/command-log.md admits this only for "a range that replaced most of its copies" on the discarded
branch. Here no copy ever moves on that branch.
Trigger: two approvers fail, and operators draft an epoch. While they sign, one approver comes back, and a
growing range splits by itself a few times. Operators submit the epoch. Later a node is added, and one is lost
and repaired around; then the same again.
Expected: `wait` ends after each loss, no honest node is accused, and every key is served after the second
loss.
What happens: the map adopts only the last split of the range, with wrong bounds. `status` and `wait` call
everything whole. The repair's images are refused as `forged-snapshot`, an accusation, and the other new
ranges are in no map, so nothing repairs them.
CONTROL=1: operators draft the epoch again before they submit it. Operators confirm with `--allow discard`
that the epoch discards orders, so that it takes effect as it was signed.
"""

import os
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import draft, enrol, fill, must, waits

isolate()

with Cluster(
    nodes=3, racks=3, ranges=1, dead_after="3s", range_bytes="128KiB", balance_moves_per_minute=0
) as c:
    c.enact("acknowledge")
    epoch = [
        "epoch",
        "--retire",
        "a3",
        "a4",
        "--add",
        *(enrol(c, "approver", f"a{i}", f"control{i}", 7100 + i) for i in (5, 6)),
    ]
    c.stop(["a3", "a4"])
    proposal, _ = draft(c, *epoch)

    c.start("a3")
    data = {f"key:{i:02x}": f"{i:01500}" for i in range(256)}
    fill(c.conn(), data.items())
    until(lambda: c.ask("status")["ranges"] >= 4, 60, "the splits")
    time.sleep(3)
    before = c.ask("status")
    c.stop(["a3"])

    if os.environ.get("CONTROL"):
        proposal, _ = draft(c, *epoch)
    done = c.cli("submit", proposal, "--allow", "discard")
    must(done)
    c.start("a5")
    c.start("a6")
    must(waits(c, 60))
    time.sleep(5)
    after = c.ask("status")
    print(
        f"before the epoch: {before['ranges']} ranges, {before['moves_done']} moves; after it: {after['ranges']} ranges, "
        f"{after['under_replicated']} short of copies"
    )

    repaired = []
    for lost, new in (("n1", 4), ("n2", 5)):
        c.enact("add", enrol(c, "node", f"n{new}", f"r{new}", 7200 + new))
        c.start(f"n{new}")
        c.stop([lost])
        must(waits(c, 30, "--dead", lost))
        repaired.append(waits(c, 40).returncode == 0)
    failed = sum(
        reply != value.encode()
        for reply, value in zip(c.conn().pipe([("GET", key) for key in data]), data.values())
    )
    accused = sorted({(alert["kind"], alert["culprit"]) for alert in c.ask("alerts") if alert["accusation"]})
    verdict(
        all(repaired) and not failed and not accused,
        f"repairs ended: {repaired}; {failed} of 256 keys are not served; accused: {accused}",
    )
