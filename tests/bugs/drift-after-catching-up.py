"""An approver that was down during honest balancing reports `drift` against the coordinator when it catches
up.

Promise: honest work raises no `drift` report, and a crash alone blames nobody. `drift` says that a
coordinator steered copies, and tells operators to replace its key (docs/operate/alerts.md).

Trigger: a4 is down while operators add a node and it takes its share of copies. Then a4 starts again.

Expected: no `drift` alert.
What happens: a4 reports that c1's "balance moves put far more ranges than chance would on two of n4": one
node.

CONTROL=1 restarts a4 before the node is added.
"""

import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, alerts, holds_within, must, status

isolate()

with Cluster(nodes=3, racks=3, memory="256MiB") as c:
    entry, address = c.scratch / "n4.toml", "127.0.0.1:7800"
    entry.write_text(
        must(
            c.cli("enrol", "node", "n4", "--rack", "r4", "--address", address, "--key", c.dir / "keys/n4.key")
        )
    )
    argv = [
        word.replace("/n1", "/n4").replace(c.processes["n1"]["address"], address)
        for word in c.processes["n1"]["argv"]
    ]
    c.processes["n4"] = {"name": "n4", "role": "node", "argv": argv, "pid": 2**22 + 1}
    until(lambda: status(c).get("log_height"), 20, "a first block")
    c.stop(["a4"], signal.SIGTERM)
    if CONTROL:
        c.start("a4")
        time.sleep(2)
    c.enact("add", entry)
    c.start("n4")
    until(
        lambda: status(c).get("moves_done", 0) > 20 and not status(c)["moves_open"], 60, "the balance moves"
    )
    time.sleep(2)
    if not CONTROL:
        c.start("a4")
    drift = lambda: [alert for alert in alerts(c) if alert[0] == "drift"]
    holds_within(drift, 12)
    print(c.cli("health").stdout)
    verdict(not drift(), f"drift alerts: {drift()}")
