"""When one copy alone has a range's data, `alerts` calls the data safe, and advises revoking the node that
it names.

Promise: each alert says "whether data is safe and what to do next". docs/trust/second-opinions.md: the remedy is
a second copy or `draft vouch`, and `health` sends operators to "the source that `countersign alerts`
names".
Trigger: two voters restart on empty disks, and need an image.
Expected: the `repair-held` alert that names the source says that data is at risk, and does not advise a
revocation.
Happens: "Data: safe, with no margin. The range's other copies hold every saved write. Next: Check the
process's load, disk and network. If they are sound, bring the lost node back, and then `countersign draft
revoke NAME`." The only name in the alert is that of the last copy, and `draft revoke` of that node has no
slip. `disk-old` says that the rebuilding "needs no help".
CONTROL=1: one disk is emptied.
"""

import os
import shutil
import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import fill

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="5s", range_bytes="1MiB", memory="128MiB") as c:
    for _ in range(40):
        fill(c.conn(), [("bulk", os.urandom(256 << 10))] * 10)
    emptied = ["n1"] if os.environ.get("CONTROL") else ["n1", "n2"]
    c.stop(emptied, signal.SIGTERM)
    for name in emptied:
        shutil.rmtree(c.processes[name]["data_dir"])
        c.start(name)
    time.sleep(3)
    until(
        lambda: "one-source-left" in c.cli("health").stdout or not c.ask("status")["under_replicated"],
        60,
        "the wait, or the repair",
    )
    time.sleep(2)
    held = [alert for alert in c.ask("alerts") if alert["kind"] == "repair-held"]
    wrong = [it for it in held if it["advice"]["safety"] != "at-risk" or "revoke" in it["advice"]["next"]]
    print(c.cli("alerts").stdout, "draft revoke n3 exits with", c.cli("draft", "revoke", "n3").returncode)
    verdict(not wrong, f"{len(wrong)} alerts call the last copy safe, or advise revoking it")
