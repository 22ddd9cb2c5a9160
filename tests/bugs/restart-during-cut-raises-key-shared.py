"""A coordinator that restarts during a short cut is reported as two processes with one key.

Promise: `key-shared` means that "two processes use one key at once" (docs/operate/alerts.md). `health` then tells
operators to revoke the key, unless they know of both.
Trigger: packets to and from the approvers are dropped for 8 s. Meanwhile the coordinator is killed, and
then started again. Only one process ever has its key.
Expected: no `key-shared`.
Happens: the alert is raised. After the cut, TCP delivers the dead process's last bytes some seconds after its
successor has connected. An approver takes bytes that come over a second late for proof that their sender still runs.
CONTROL=1: the coordinator restarts just before the cut.
"""

import os
import subprocess
import time

from kit import Cluster, isolate, now, verdict

isolate()


def cut(ports: list[str]) -> None:
    rules = "".join(f"tcp {side} {port} drop\n" for port in ports for side in ("sport", "dport"))
    table = "table inet cuts { chain in { type filter hook input priority 0\n%s}\n}\n" % rules
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table inet cuts {}\ndelete table inet cuts\n" + table,
    )


with Cluster(nodes=3, racks=3, ranges=2, dead_after="1m") as c:
    coordinators = c.named(role="coordinator")[:1]
    restart = lambda: (c.stop(coordinators), c.start(coordinators[0]))
    for _ in range(3):
        if os.environ.get("CONTROL"):
            restart()
        time.sleep(2)
        cut([c.processes[name]["address"].rsplit(":", 1)[1] for name in c.named(role="approver")])
        end = now() + 8
        time.sleep(1.5)
        if not os.environ.get("CONTROL"):
            restart()
        time.sleep(end - now())
        cut([])
        time.sleep(9)
        if shared := [it["detail"] for it in c.ask("alerts") if it["kind"] == "key-shared"]:
            break
    verdict(not shared, f"key-shared: {shared}")
