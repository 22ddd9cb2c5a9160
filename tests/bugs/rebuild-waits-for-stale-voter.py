"""`draft rebuild` calls a lost range alive, and tells operators to wait for a map that will never catch up.

Promise: docs/operate/operating.md: the slip `alive` means that a node holds the range in a state that "has a
majority. Wait a minute", and allowing it loses "writes that the live range takes".
Trigger: a range moves a copy from C to D. The voter A stops while D is a learner, and so misses D's
promotion. The move then rests at its joint step. B and D are lost for good, and A comes back.
Expected: the draft goes through, at once or after the advised wait, since A and C can never serve.
Happens: A still has the members A, B and C, at a later version than the map's. The draft takes that for a
live range, although C's answer shows it outdated. Every draft stops with `alive`, and holds up all other
lost ranges too.
CONTROL=1: A stays up.
"""

import os
import time
from pathlib import Path

from kit import Cluster, isolate, until, verdict
from kit_operators import fill, must, patiently, waits

isolate()

with Cluster(nodes=6, racks=6, ranges=1, dead_after="10s", balance_moves_per_minute=0, memory="128MiB") as c:

    def logged(name: str) -> str:
        return Path(c.processes[name]["log"]).read_text()

    def commits(name: str) -> int:
        return logged(name).count("membership committed")

    fill(c.conn(), [("balance", 70), *((f"bulk{number}", os.urandom(200_000)) for number in range(10))])
    c.enact("limits", "--repair-bytes-per-s", "1MiB", allow=["repair_bytes_per_s", "repair-bytes-per-s"])
    place = c.ask("locate", "balance")
    leader = place["leader"]
    stale, source = (name for name in place["voters"] if name != leader)
    c.enact("drain", source)
    until(lambda: commits(stale), 20, "the learner")
    if not os.environ.get("CONTROL"):
        c.stop([stale])
    until(lambda: "image begun" in "".join(map(logged, c.named(role="node"))), 20, "the image")
    (new,) = (name for name in c.named(role="node") if "image begun" in logged(name))
    until(lambda: commits(leader) >= 2, 30, "the promotion")
    c.stop([leader, new])
    if not c.runs(stale):
        c.start(stale)
    must(waits(c, 60, "--dead", leader, new))

    for _ in range(2):
        if not (draft := c.cli("draft", "rebuild", leader, new)).returncode:
            break
        print(draft.stderr.strip(), patiently(c, 0, "GET", "balance"), sep="\n")
        time.sleep(15)
    if "--allow alive" not in draft.stderr:
        must(draft)
    verdict(not draft.returncode, f"the last draft exits with {draft.returncode}")
