"""After approvers' dates were briefly ahead, a new accusation against a rotated key is shown as ended at
once.

Promise: an alert is `ended` only "once operators have replaced the culprit's key", and counts in `health`
until then.

Trigger: the approvers' dates are a day ahead for 7 s, and are corrected. Operators rotate c1's key. 12 s
later the *new* key offers a forged log (`countersign-drill forked-log`).

Expected: `uncertified-chain` against c1 is not ended, and `health` lists it.
What happens: it is ended from the start ("It has been dealt with"), and `health` leaves it out.

CONTROL=1 leaves the dates alone.
"""

import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, Dates, must

isolate()

with Cluster(nodes=6, racks=6, ranges=8, memory="256MiB") as c:
    dates = Dates(c.scratch)
    for name in c.named(role="approver"):
        c.stop([name], signal.SIGTERM)
        c.start(name, env=dates.env("all"))
        time.sleep(1)
    dates.set("all", 0 if CONTROL else 86400)
    time.sleep(7)
    dates.set("all", 0)
    key = c.scratch / "c1.next"
    c.stop(["c1"], signal.SIGTERM)
    c.enact("rotate", "c1", "--to", must(c.cli("key", "new", key)).strip())
    key.rename(c.dir / "keys/c1.key")
    c.start("c1")
    time.sleep(12)
    c.cli("forked-log", "--dir", c.dir, "--no-load", "--patience", "15s", program="countersign-drill")
    shown = lambda: [
        alert for alert in c.ask("alerts") if (alert["kind"], alert["culprit"]) == ("uncertified-chain", "c1")
    ]
    until(shown, 10, "the accusation")
    counted = ("uncertified-chain", "c1") in [
        (problem["code"], problem["culprit"]) for problem in c.ask("health")["problems"]
    ]
    verdict(counted and not shown()[0]["ended"], f"ended: {shown()[0]['ended']}; in health: {counted}")
