"""After an epoch that voids two splits of one range, a merge takes over the keys of a range that the map has
forgotten: reads give old values.

Promise: an epoch "loses no write". docs/trust/command-log.md says even of a range that moved on the discarded
branch that it "keeps its data and gives no wrong answer".
Trigger: two approvers and the coordinators' hosts fail at different times. Operators draft an epoch, as the
guide says. While they sign, one of the approvers comes back, and the log goes on: a range splits, the new
range moves to its own nodes, and the first range splits again. Operators then submit the epoch. `submit` does
not mention that the log has moved on.
Expected: every key has its last acknowledged value, or gets an error.
What happens: the map adopts only the second split, and gives its child every key above, the first child's
too. That child then merges back, so the first range serves the forgotten range's keys from the rows that its
nodes had before the move.
CONTROL=1: operators draft the epoch again before they submit it. Operators confirm with `--allow discard`
that the epoch discards orders, so that it takes effect as it was signed.
"""

import os
import time

from kit import Cluster, isolate, now, until, verdict
from kit_operators import draft, enrol, fill, must, waits

isolate()

with Cluster(nodes=9, racks=9, ranges=1, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    keys = [f"key:{i:02x}" for i in range(0, 256, 8)]
    fill(c.conn(), ((key, "old") for key in keys))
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
    home = set(c.ask("locate", keys[0])["voters"])
    for at in keys[28:8:-2]:  # A new range draws its nodes at random.
        c.enact("split", at)
        time.sleep(1.5)
        must(waits(c, 60))
        if len(home & set(c.ask("locate", at)["voters"])) < 2:
            break
    else:
        raise RuntimeError("set-up: no new range moved away")
    c.stop(["c1", "c2"])
    c.enact("split", "key:20")
    until(lambda: c.ask("locate", "key:20")["span"]["start"] == "key:20", 20, "the second split")
    fill(c.conn(), ((key, "new") for key in keys))
    time.sleep(2)
    c.stop(["a3"])

    if os.environ.get("CONTROL"):
        proposal, _ = draft(c, *epoch)
    done = c.cli("submit", proposal, "--allow", "discard")
    print("submit:", must(done).strip())
    c.start("a5")
    c.start("a6")
    start = now()
    while (
        now() - start < 20 and not c.ask("status")["merges_done"]
    ):  # A range that is being read does not merge.
        time.sleep(1)
    time.sleep(1)
    replies = c.conn().pipe([("GET", key) for key in keys])
    wrong = {key: reply for key, reply in zip(keys, replies) if reply != b"new"}
    print(c.cli("status").stdout.split("coordinator")[0])
    verdict(
        not wrong,
        f"{len(wrong)} of {len(keys)} keys that were acknowledged as 'new' read otherwise: {list(wrong.items())[:3]}",
    )
