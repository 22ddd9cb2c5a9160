"""A lost range begins with a long-replaced copy of a range that it has absorbed, and no `outdated` slip is given.

Promise: CHANGELOG.md: "A range that operators sign to begin empty does not begin with the copy of a node that had
been repaired around. If a move leaves no other survivor, the draft stops with the slip `outdated`."
Trigger: a node dies, and its range is repaired without it, and is then merged into its lower neighbour. The voters
are lost one after the other, and the first node is started again, so that a repair to it is open.
Expected: the draft stops with `outdated`, or the keys are empty.
Happens: `--allow empty` is enough. Clients read an old balance and a deleted key, and the restore is refused.
CONTROL=1: no merge.
"""

import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL
from kit_operators import draft, enrol, fill, must, patiently, waits

isolate()
with Cluster(nodes=4, racks=4, ranges=2, dead_after="5s", memory="128MiB", balance_moves_per_minute=0) as c:
    keys = ["zbalance", "zclosed"]
    fill(c.conn(), zip(keys, [1000, "x"]))
    lower, upper = c.ask("locate", "a"), c.ask("locate", keys[0])
    assert lower["range"] < upper["range"]
    old = next(name for name in upper["voters"] if name not in lower["voters"])
    time.sleep(1)
    c.stop([old])
    must(waits(c, 30, "--dead", old))
    must(waits(c, 60))
    fill(c.conn(), [(keys[0], 70)])
    assert patiently(c, 10, "DEL", keys[1]) == 1
    if not CONTROL:
        c.enact("merge", "key:80000000")
        until(lambda: c.ask("locate", keys[0])["range"] == lower["range"], 60, "the merge")
        must(waits(c, 60))
    digest = c.ask("backup", "create", "--key", c.dir / "keys/backup.key", "--to", c.scratch / "b")["digest"]
    lost = c.ask("locate", keys[0])["voters"]
    c.stop(lost[:1])
    if waits(c, 8, "--dead", lost[0]).returncode:
        c.enact("waiver", lost[0])
    must(waits(c, 30, "--dead", lost[0]))
    c.stop(lost[1:])
    c.start(old)
    until(lambda: c.ask("locate", keys[0])["moving_to"] == old, 20, "a repair to the old node")
    if waits(c, 5, "--dead", *lost).returncode:
        c.enact("waiver", *lost)
    must(waits(c, 30, "--dead", *lost))
    new = ["m0", "m1", "m2"]
    c.enact("add", *(enrol(c, "node", name, f"new{i}", 7100 + i) for i, name in enumerate(new)))
    for name in new:
        c.start(name)
    time.sleep(3)

    advice = c.cli("draft", "rebuild", *lost, "--allow", "empty").stderr
    if "--allow outdated" in advice:
        verdict(True, advice.strip())
    proposal, said = draft(c, "rebuild", *lost, allow=["empty"])
    print(f"{old} has the old copy.", said[said.index("LIKELY SLIP") :])
    must(c.cli("submit", proposal, "--allow", "empty"))
    must(waits(c, 30))
    before = [patiently(c, 10, "GET", key) for key in keys]
    key = c.dir / "keys/router1.key"
    print(c.cli("restore", "--from", c.scratch / "b", "--digest", digest, "--router-key", key).stderr.strip())
    verdict(before == [None, None], f"the range holds {before}, where the last values were 70 and none")
