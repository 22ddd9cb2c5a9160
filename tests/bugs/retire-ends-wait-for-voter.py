"""`draft rebuild` advises retiring the very node that waiting copies need, and `draft retire` gives no warning.

Promise: docs/operate/operating.md: drafts stop at a likely slip, such as "a change that would cut off a range's majority".
docs/operate/outages.md: while copies wait after a power cut, "the best remedy is to bring the machine back".
Trigger: a power cut, after which one machine stays dark. `health` leads with `no-majority`, and names
`draft rebuild`. That fails with "name every lost node, or use `draft retire`", and never mentions `draft vouch`.
Expected: the retirement stops at a slip, or at least warns, since it cannot be undone and ranges wait for that node.
Happens: it is drafted, signed and submitted with no slip or warning, and helps nothing. `status` goes on saying "bring
n3 back". When the machine does come back it is refused, and the ranges stay down until a vouch.
CONTROL=1: the node is not retired.
"""

import os
import shutil
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import draft, fill, must, patiently, waits

isolate()

with Cluster(nodes=4, racks=4, ranges=1, dead_after="4s", memory="128MiB") as c:
    fill(c.conn(), [("balance", 70)])
    time.sleep(2)
    dark, nodes = c.ask("locate", "balance")["voters"][0], c.named(role="node")
    c.stop(nodes)
    shutil.rmtree(c.dir / "run")
    for name in set(nodes) - {dark}:
        c.start(name)
    must(waits(c, 60, "--dead", dark))
    until(lambda: "WAITING" in c.cli("status").stdout, 30, "the wait")
    print("draft rebuild:", c.cli("draft", "rebuild", dark).stderr.strip())

    if not os.environ.get("CONTROL"):
        if (trial := c.cli("draft", "retire", dark)).returncode:
            verdict("--allow" in trial.stderr, f"the draft stops: {trial.stderr.strip()}")
        proposal, review = draft(c, "retire", dark)
        print(review)
        must(c.cli("submit", proposal))
        time.sleep(3)
        print(*[line for line in c.cli("status").stdout.splitlines() if line.startswith("blocked")])
    c.start(dark)
    reply = patiently(c, 15, "GET", "balance")
    verdict(reply == b"70", f"with every machine back, GET gives {reply!r}")
