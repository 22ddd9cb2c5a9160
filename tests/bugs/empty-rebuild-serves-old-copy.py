"""A range that operators sign to begin EMPTY begins with a long-replaced copy, and serves its old values.

Promise: docs/operate/operating.md: with `--allow empty` the keys "begin empty, so that you can restore them".
Trigger: a node dies, and its range is repaired without it. Writes go on, and a backup is taken. All three voters
are then lost, and the first node is started again. No majority is left to tell its copy that it is out.
Expected: the keys are empty, as the draft says, and the restore brings back the backup's values.
Happens: the draft says "no copy is left", and picks that node to found the range without asking what it holds.
The node founds it on its old copy. Clients read an old balance and a deleted key, and the restore is refused.
CONTROL=1: the first node comes back before the loss.
STAGGER=1: one voter dies first, so that a repair to the first node is likely to be open.
"""

import os
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL
from kit_operators import draft, fill, must, patiently, waits

isolate()
with Cluster(nodes=7, racks=7, ranges=1, dead_after="3s", memory="128MiB", balance_moves_per_minute=0) as c:
    fill(c.conn(), [("balance", 1000), ("closed", "x")])
    # The draft takes the first live node of the range's window.
    old = c.ask("locate", "balance")["voters"][0]
    time.sleep(1)
    c.stop([old])
    must(waits(c, 30, "--dead", old))
    must(waits(c, 60))
    fill(c.conn(), [("balance", 70)])
    assert patiently(c, 10, "DEL", "closed") == 1
    digest = c.ask("backup", "create", "--key", c.dir / "keys/backup.key", "--to", c.scratch / "b")["digest"]
    if CONTROL:
        c.start(old)
        time.sleep(5)
        must(waits(c, 60))
    lost = c.ask("locate", "balance")["voters"]
    assert old not in lost
    c.stop(lost[:1])
    time.sleep(1.2 if os.environ.get("STAGGER") else 0)
    c.stop(lost[1:])
    if not CONTROL:
        c.start(old)
    states = lambda: {node["name"]: node["state"] for node in c.ask("status")["nodes"]}
    until(lambda: states()[old] == "live", 30, "the old node's return")
    if waits(c, 8, "--dead", *lost).returncode:
        c.enact("waiver", *lost)
    must(waits(c, 30, "--dead", *lost))

    print(c.cli("draft", "rebuild", *lost).stderr.strip())
    if "--allow outdated" in (advice := c.cli("draft", "rebuild", *lost, "--allow", "empty").stderr):
        print(advice.strip())
        lost.append(old)
        c.stop([old])
        if waits(c, 8, "--dead", old).returncode:
            c.enact("waiver", old)
        must(waits(c, 30, "--dead", old))
    proposal, said = draft(c, "rebuild", *lost, allow=["empty"])
    print(f"{old} has the old copy.", said[said.index("LIKELY SLIP") :])
    must(c.cli("submit", proposal, "--allow", "empty"))
    must(waits(c, 30))
    read = lambda: [patiently(c, 10, "GET", key) for key in ("balance", "closed")]
    before = read()
    key = c.dir / "keys/router1.key"
    restored = c.cli("restore", "--from", c.scratch / "b", "--digest", digest, "--router-key", key)
    print(restored.stderr.strip())
    after = read()
    verdict(
        (before, after) == ([None, None], [b"70", None]),
        f"the empty range holds {before}, and after the restore {after}",
    )
