"""A node whose machine rebooted a second or more after the other voter failed serves within 2 s of its
start.

Trigger: voter C fails by a hung disk (its log's syncs wait), so its process lives, and says
that it is unhealthy. Seconds later, A reboots (SIGKILL, its page is gone, and it is away for 3 s). It is
tried TRIES times, as timing decides it.
Expected: service within 2 s, as with CONTROL=1, where C is paused instead. Happens: A's copies wait for C or
for `draft vouch`. C still answers the notes of each routine comparison, and any note lets it back in, though
it is unhealthy. So for much of the time A has not shut it out.
"""

import os
import random
import shutil
import signal
import time

from kit import Cluster, Err, isolate, now, until, verdict
from kit_faults import faulty_disk

isolate()
keys = [f"key:{(n * 2**32 // 8 + 12345):08x}" for n in range(8)]
with Cluster(nodes=3, racks=3, ranges=8, dead_after="60s") as c:
    nodes, r = c.named(role="node"), c.conn()
    start = lambda name: c.start(
        name, env=faulty_disk("fsync fdatasync", "hangs", during=c.scratch / f"{name}.sync")
    )
    write = lambda: [it for it in r.pipe([("INCR", key) for key in keys]) if isinstance(it, Err)]
    for name in nodes:
        c.stop([name], signal.SIGTERM)
        start(name)
        time.sleep(0.7)
    tries, waited = int(os.environ.get("TRIES", 6)), 0
    for _ in range(tries):
        until(lambda: c.ask("status")["under_replicated"] == 0 and not write(), 40, "whole")
        time.sleep(2)
        a, hung = random.sample(nodes, 2)
        flag = c.scratch / f"{hung}.sync"
        c.send([hung], signal.SIGSTOP) if os.environ.get("CONTROL") else flag.write_text("/wal/000")
        until(lambda: not write(), 20, "the failover")
        time.sleep(gap := random.uniform(3, 5))
        c.stop([a])
        shutil.rmtree(c.dir / "run" / a)
        time.sleep(3)
        start(a)  # A reboot takes a while.
        began = now()
        while (errors := write()) and now() - began < 5:
            pass
        unproved = [it["name"] for it in c.ask("status")["nodes"] if it["stats"] and it["stats"]["unproved"]]
        print(
            f"{a} rebooted {gap:.1f} s after {hung} failed: {len(errors)} of 8 ranges fail after {now() - began:.1f} s; unproved: {unproved}",
            flush=True,
        )
        waited += bool(errors and unproved)
        c.send([hung], signal.SIGCONT)
        flag.unlink(missing_ok=True)
    verdict(not waited, f"{waited} of {tries} reboots waited for the failed voter or for operators")
