"""A node that restarts just after a copy with dropped writes has returned stops their ranges for good, with all nodes up.

Promise (CHANGELOG.md): "The range now either takes those writes back or refills that copy". D1: a range serves with no
operator once its machines are back.
Trigger: a vouch gives up writes that only n3 has, and n3 starts at once. Some 0.4 s later n1 is restarted.
AFTER sets that time, WHO the node, and SIGNAL=TERM makes the stop a clean one.
CONTROL=1: no restart.
"""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, Err, isolate, now, verdict
from kit_old_disks import lose_depots
from kit_operators import fill

isolate()
KEYS = [f"k{at:02}" for at in range(64)]
c = Cluster(nodes=3, racks=3, dead_after="3s", memory="128MiB")
(c.scratch / "splits").write_text("\n".join(KEYS) + "\n")
c.flags += ["--split-keys", c.scratch / "splits"]


def failing() -> int:
    with ThreadPoolExecutor(len(KEYS)) as pool:
        return sum(pool.map(lambda key: isinstance(c.conn()("GET", key), Err), KEYS))


with c:
    others, disk = [*c.named(role="coordinator"), "n2"], c.processes["n1"]["data_dir"]
    fill(c.conn(), [(key, "before") for key in KEYS])
    time.sleep(2)
    c.stop(others)
    c.send(["n1"], signal.SIGSTOP)
    shutil.copytree(disk, c.scratch / "backup")
    c.send(["n1"], signal.SIGCONT)
    for value in ("lost", "lost too"):
        fill(c.conn(), [(key, value) for key in KEYS])
    c.stop(["n1", "n3"])
    lose_depots(c, approvers := c.named(role="approver"))
    for folder in (c.dir / "run/n1", c.dir / "run/n3", disk):
        shutil.rmtree(folder)
    shutil.move(c.scratch / "backup", disk)
    for name in [*approvers, *others, "n1"]:
        c.start(name)
    time.sleep(5)
    c.enact("vouch")
    c.start("n3")
    time.sleep(float(os.environ.get("AFTER", 0.4)))
    if not os.environ.get("CONTROL"):
        who = os.environ.get("WHO", "n1")
        c.stop([who], signal.Signals["SIG" + os.environ.get("SIGNAL", "KILL")])
        c.start(who)
    start = now()
    while (stopped := failing()) and now() - start < 15:
        pass
    if stopped and os.environ.get("REMEDY"):
        c.enact("vouch")
        time.sleep(8)
        print("after a second vouch, as `health` advises:", failing())
    verdict(not stopped, f"after {now() - start:.0f} s, reads fail in {stopped} of {len(KEYS)} ranges")
