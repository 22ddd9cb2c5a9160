"""With three copies, `draft rebuild` accepts a survivor whose disk is empty. The range then never serves,
and nothing gets its keys back in use.

Promise: docs/operate/operating.md (a rebuild "makes a new range from each surviving copy"; `possible-data-loss`
says that "the range serves again").
Trigger: two nodes are down, and the third returns with a new disk. Operators follow `draft vouch`'s advice,
and rebuild.
Expected: the draft is refused (the two may yet return with everything), or else the range serves, empty, so
that a backup can be restored.
What happens: the two nodes are retired for good, the keys give TRYAGAIN without end, and a second rebuild is
refused.
CONTROL=1: the survivor keeps its disk.
"""

import os
import shutil
import time

from kit import Cluster, isolate, verdict
from kit_operators import fill, must, patiently, waits

isolate()

with Cluster(nodes=5, racks=5, ranges=1, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    fill(c.conn(), [("balance", 100)])
    *lost, survivor = c.ask("locate", "balance")["voters"]
    time.sleep(2)
    c.stop([*lost, survivor])
    if not os.environ.get("CONTROL"):
        shutil.rmtree(c.processes[survivor]["data_dir"])
    c.start(survivor)
    must(waits(c, 30, "--dead", *lost))
    time.sleep(3)
    if (tried := c.cli("draft", "rebuild", *lost)).returncode:
        verdict(not os.environ.get("CONTROL"), tried.stderr)
    print(tried.stdout)
    c.enact("rebuild", *lost)
    reply = patiently(c, 40, "SET", "balance", 1)
    verdict(
        reply == b"OK",
        f"SET gives {reply}; another rebuild: {c.cli('draft', 'rebuild', *lost).stderr.strip()}",
    )
