"""An emptied disk is refilled for none of its ranges, while one of them waits for a voter that is down.

Promise: docs/internals/processes.md: a range that cannot commit does not stop its node's other ranges. docs/trust/promises.md: an
empty disk is refilled unaided.
Trigger: the cluster began with one range, which has since split, and its parts have spread over the nodes. A voter of
the first range gets a new disk while another voter of that range is down.
Expected: the first range waits for that voter. The node's other ranges, whose fellow voters are all up, are refilled.
Got: the emptied node makes a first copy with the span that the range had at the genesis, which is every key. It cannot
recover, and blocks the image of every other range. They stay a copy short, and the next failure stops them.
CONTROL=1 takes down a node that does not vote in the first range.
"""

import os
import shutil
import time
from functools import partial

from kit import Cluster, isolate, now, until, verdict

isolate()
with Cluster(nodes=7, racks=7, ranges=1, dead_after="60s", balance_moves_per_minute=600) as c:
    keys, r = [f"key:{n:02}" for n in range(32)], c.conn()

    def voters(key: str) -> set[str]:
        return set(c.ask("locate", key)["voters"])

    def is_calm(ranges: int = len(keys)) -> bool:
        status = c.ask("status")
        return status["ranges"] == ranges and not status["moves_open"] and not status["under_replicated"]

    first = voters(keys[0])
    until(lambda: r.pipe([("SET", key, "v") for key in keys]) == [b"OK"] * len(keys), 30, "writes")
    for step in (16, 8, 4, 2, 1):
        c.enact("split", *keys[step :: 2 * step])
        time.sleep(3)
        until(partial(is_calm, len(keys) // step), 60, "splits")
    time.sleep(3)
    until(is_calm, 60, "moves")
    placed = {key: voters(key) for key in keys}
    pool = set(c.named(role="node")) - placed[keys[0]] if os.environ.get("CONTROL") else placed[keys[0]]

    def spared(emptied: str, down: str) -> list[str]:
        return [key for key in keys if emptied in placed[key] and down not in placed[key]]

    pairs = [(a, b) for a in first & placed[keys[0]] for b in pool if a != b]
    emptied, down = max(pairs, key=lambda pair: len(spared(*pair)))
    assert len(spared(emptied, down)) >= 2, placed
    c.enact("hold", down, "--for", "1h")
    c.stop([down, emptied])
    shutil.rmtree(c.processes[emptied]["data_dir"])
    c.start(emptied)
    time.sleep(float(os.environ.get("WAIT", 30)))
    print(c.cli("status").stdout, c.cli("health").stdout)

    # A refilled copy makes a majority with either of its fellows.
    key = spared(emptied, down)[0]
    second = min(placed[key] - {emptied})
    c.stop([second])
    start = now()
    while (reply := r("GET", key)) != b"v" and now() - start < 10:
        time.sleep(0.2)
    verdict(
        reply == b"v",
        f"{emptied} was emptied beside {down}. {key} is on {sorted(placed[key])}, and without {second} gives {reply!r}",
    )
