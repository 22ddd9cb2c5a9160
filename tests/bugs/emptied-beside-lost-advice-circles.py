"""With one voter lost for good and another's disk replaced, every command that the tools advise is refused.

Promise: docs/operate/outages.md: on an empty, damaged or old disk, "the range serves again when C returns, or after a
rebuild". `status` says "sign a rebuild", and `draft vouch` says "for one that is lost for good there is
`draft rebuild`".
Trigger: one voter is lost for good, and a second restarts on an empty disk before the repair. The third is sound.
Expected: some advised command brings the range back from the sound copy.
Happens: `draft rebuild LOST` says "name every lost node, or use `draft retire`". `draft retire LOST` is taken with
no slip, and changes nothing. `draft rebuild EMPTIED LOST` says "drain it", and the drain never ends. What works,
and no message or page says, is to stop the healthy emptied node, wait for its death, and retire it too.
CONTROL=1: the second node is lost as well, and so can be named.
"""

import os
import shutil
import time

from kit import Cluster, isolate, verdict
from kit_operators import fill, must, patiently, waits

isolate()

with Cluster(nodes=5, racks=5, ranges=1, dead_after="4s", memory="128MiB") as c:
    fill(c.conn(), [("balance", 70)])
    time.sleep(2)
    emptied, _, lost = c.ask("locate", "balance")["voters"]
    c.stop([emptied, lost])
    shutil.rmtree(c.processes[emptied]["data_dir"])
    if not os.environ.get("CONTROL"):
        c.start(emptied)
    must(waits(c, 60, "--dead", lost))
    time.sleep(5)

    advice = [c.cli("status").stdout, c.cli("draft", "vouch").stderr, c.cli("draft", "rebuild", lost).stderr]
    print(*advice[1:])
    if not os.environ.get("CONTROL"):
        if not all("stop the" in text and "dead" in text for text in advice):
            verdict(False, "some advice leaves out that the emptied node must be stopped, and named too")
        c.stop([emptied])
    must(waits(c, 60, "--dead", emptied))
    c.enact("rebuild", emptied, lost)
    reply = patiently(c, 10, "GET", "balance")
    verdict(reply == b"70", f"after the advised steps, GET gives {reply!r}")
