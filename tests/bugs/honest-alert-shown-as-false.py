"""After three approvers are replaced, a true alert of a retired node is shown as the fourth approver's
forgery.

Promise: only a process that breaks the protocol is blamed; an alert "stays listed for good", and its
"exported evidence verifies offline".

Trigger: n1 reports `disk-old`, fails, and is retired. Operators then replace a1, a2 and a3, one at a time, as
the guide says.

Expected: the alert stays listed with its evidence (`attested`), and `alerts --verify` accepts the export.
What happens: its evidence is null, the honest a4 is named as having shown false evidence, and `alerts
--verify` fails.

CONTROL=1 replaces only a1 and a2.
"""

import shutil
import signal
import time

from kit import Cluster, isolate, until, verdict
from kit_log import CONTROL, enrol_approver, holds_within, log, must

isolate()

with Cluster(nodes=4, racks=4, ranges=4, memory="256MiB", dead_after="2s") as c:
    assert c.conn()("SET", "a", 1) == b"OK"
    time.sleep(2)
    c.stop(["n1"])
    shutil.rmtree(c.dir / "data/n1")
    c.start("n1")
    shown = lambda: [alert for alert in c.ask("alerts") if alert["kind"] == "disk-old"]
    until(shown, 20, "the alert")
    time.sleep(2)
    c.stop(["n1"])
    must(c.cli("wait", "--dead", "n1", "--within", "1m"))
    must(c.cli("wait", "--within", "1m"))
    c.enact("retire", "n1")
    for number in (1, 2) if CONTROL else (1, 2, 3):
        old, new = f"a{number}", f"a{number + 4}"
        must(c.cli("can-stop", old, "--within", "1m"))
        c.enact("replace", old, enrol_approver(c, new))
        c.stop([old], signal.SIGTERM)
        c.start(new)
        time.sleep(3)
    sound = holds_within(lambda: shown() and shown()[0]["evidence"], 10)
    log(
        [
            {name: alert[name] for name in ("kind", "culprit", "evidence", "witness", "reporters", "advice")}
            for alert in shown()
        ]
    )
    log(c.cli("health").stdout[:700])
    must(c.cli("alerts", "--export", c.scratch / "alerts"))
    verified = c.cli("alerts", "--verify", c.scratch / "alerts")
    verdict(
        sound and verified.returncode == 0,
        f"alerts --verify exits with {verified.returncode} {verified.stderr.strip()}",
    )
