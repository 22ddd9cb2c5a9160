"""After an epoch that discards a repair, a range waits for `draft vouch` although all three of its voters run.

Promise: after any outage, a range serves again with no operator once its machines are back.
Trigger: a node is lost, and its repair begins on blocks that an epoch will discard. The other nodes are killed at its
first step, and restart before and after the epoch. The lost node returns.
Got: two voters "cannot check an entry that only" the third holds, and elect no one. One attempt in three to eight.
CONTROL=1 kills the nodes only once the repairs have ended.
"""

import os
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, verdict
from kit_operators import draft, enrol, fill, must, patiently, waits

isolate()
KEYS = [f"key:{n:02x}" for n in range(4, 256, 16)]

for attempt in range(1, 9):
    with Cluster(nodes=5, racks=5, ranges=16, dead_after="2s", memory="128MiB") as c:
        *nodes, lost = c.named(role="node")
        fill(c.conn(), [(key, 1) for key in KEYS])
        c.enact("acknowledge")
        c.stop(["a3", "a4"])
        entries = [enrol(c, "approver", f"a{i}", f"control{i}", 7100 + i) for i in (5, 6)]
        proposal, _ = draft(c, "epoch", "--retire", "a3", "a4", "--add", *entries)
        c.start("a3")
        time.sleep(2)
        c.stop([lost])
        logs, start = [Path(c.processes[name]["log"]) for name in nodes], now()
        while not any("membership committed" in log.read_text() for log in logs):
            if now() - start > 30:
                raise TimeoutError("set-up: no repair began")
        if os.environ.get("CONTROL"):
            must(waits(c, 30, "--dead", lost))
            time.sleep(2)
        c.stop([*nodes, "a3"])
        for name in nodes:
            c.start(name)
        time.sleep(1)
        if c.cli("submit", proposal).returncode:
            must(c.cli("submit", proposal, "--allow", "discard", "--allow", "silent"))
        c.start("a5")
        c.start("a6")
        for pause in (1, 0.8, 0.2):
            time.sleep(pause)
            c.stop(nodes)
            for name in nodes:
                c.start(name)
        c.start(lost)
        for key in KEYS:
            if isinstance(reply := patiently(c, 15, "GET", key), Err):
                waiting = [it for it in c.cli("status").stdout.splitlines() if it.startswith("WAITING")]
                print(*waiting, sep="\n")
                c.enact("vouch")
                print("after `draft vouch`:", patiently(c, 10, "GET", key))
                verdict(False, f"attempt {attempt}: {key} fails for 15 s: {reply}")
        print(f"attempt {attempt} served", flush=True)
verdict(True, "every key was served in each of eight attempts")
