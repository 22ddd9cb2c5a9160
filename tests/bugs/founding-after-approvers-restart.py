"""A new cluster serves although one of its nodes never comes, while all four approvers run.

Trigger: a new cluster's approvers and coordinators run first, and are stopped again. Then n1, n2 and they are
started, a second apart. n3 never comes.
Expected: writes are taken. Happens: TRYAGAIN for good, and `draft vouch` is refused. The first approvers record the
blank disks as not new, since their requests reach it before the other approvers' answers do.
CONTROL=1: the approvers start before the nodes.
"""

import os
import re
import shutil
import signal
import time

from kit import Cluster, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    control = c.named(role="approver") + c.named(role="coordinator")
    c.stop(list(c.processes))
    for folder in "data", "run":
        shutil.rmtree(c.dir / folder)
        (c.dir / folder).mkdir()
    for name in control:
        c.start(name)
    until(lambda: re.search(r"^log +height [1-9]", c.cli("status").stdout, re.MULTILINE), 60, "a block")
    c.stop(control, signal.SIGTERM)

    for name in [*control, "n1", "n2"] if os.environ.get("CONTROL") else ["n1", "n2", *control]:
        c.start(name)
        time.sleep(1)
    c.start("router1")
    time.sleep(3)
    start, reply = now(), None
    while reply != b"OK" and now() - start < 30:
        reply = c.conn()("SET", "k", 1)
    if reply != b"OK":
        print(
            *[
                line
                for line in c.cli("status").stdout.splitlines()
                if line.startswith(("WAITING", "blocked"))
            ],
            sep="\n",
        )
        print(c.cli("draft", "vouch").stderr)
    verdict(reply == b"OK", f"SET -> {reply!r:.60}")
