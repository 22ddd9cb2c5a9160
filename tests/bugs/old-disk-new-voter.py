"""An old disk never makes a majority with a lagging copy.

Trigger: A is backed up, and starts cut off from the approvers and from D. D replaces B, and A and C
acknowledge a write that D lacks. A is put back from the backup, learns of the move, and crashes before it has
caught up. C dies.
Expected: TRYAGAIN until C returns, or the new value, as with CONTROL=1, where D sees A's start. Happens: the
approvers and D vouch for the old disk, and the write is lost.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
with Cluster(nodes=4, racks=4, ranges=4, dead_after="600s", balance_moves_per_minute=0) as c:
    r, status = c.conn(), lambda: c.ask("status")
    keys = [f"key:{i * 2**30 + 1:08x}" for i in range(4)]
    voters, key = lambda key: c.ask("locate", key)["voters"], keys[0]
    assert r("SET", key, "old") == b"OK"
    [d] = set(c.named(role="node")) - set(voters(key))
    a = next(
        name
        for name in voters(key)
        if name != c.ask("locate", key)["leader"] and any({name, d} <= set(voters(other)) for other in keys)
    )
    b, dark = [name for name in voters(key) if name != a]
    data, backup, log = c.processes[a]["data_dir"], c.scratch / "backup", Path(c.processes[a]["log"])
    c.prepare_cuts([a, d, dark])
    c.stop(c.named(role="coordinator"))
    c.enact("drain", b)
    time.sleep(2)

    c.stop([a], signal.SIGTERM)
    shutil.copytree(data, backup, ignore=shutil.ignore_patterns("reserve*"))
    c.cut(*[(a, other) for other in c.named(role="approver") + ([] if os.environ.get("CONTROL") else [d])])
    c.start(a, group=c.processes[a]["gid"])
    time.sleep(3)
    c.start("c1")
    c.start("c2")
    until(lambda: c.ask("locate", key)["moving_to"] == d, 40, "the move")
    c.send([a], signal.SIGSTOP)  # It does not know the order, so it must not lead.
    time.sleep(4)
    c.stop([b])
    until(lambda: set(voters(key)) == {a, dark, d}, 20, "the end of the move")
    c.send([a], signal.SIGCONT)
    time.sleep(2)
    for i in range(80):
        until(lambda: r("SET", f"{key}:{i % 8}", os.urandom(256 << 10)) == b"OK", 10, "a write")
    # A goes on without D only by leave of those approvers that a router hears.
    c.send(c.named(role="approver"), signal.SIGSTOP)
    c.stop([d], signal.SIGTERM)
    until(lambda: r("SET", key, "new") == b"OK", 20, "the write")

    c.stop([a])
    c.send(c.named(role="approver"), signal.SIGCONT)
    c.cut()
    shutil.rmtree(data)
    shutil.rmtree(c.dir / "run" / a)
    shutil.copytree(backup, data)
    c.cut((dark, d))
    c.start(d, group=c.processes[d]["gid"])
    seen = len(log.read_text())
    tc = lambda words: subprocess.run(f"tc qdisc {words}".split(), check=True)
    tc("add dev lo root tbf rate 100mbit burst 256k latency 20ms")  # So that catching up takes a while.
    c.start(a)
    is_learnt = lambda: any(
        '"range":0,' in line and d + ":" in line.partition('"learner"')[0]
        for line in log.read_text()[seen:].splitlines()
    )
    until(is_learnt, 30, "A's learning of the move")
    time.sleep(0.2)
    c.stop([a, dark])
    c.cut()
    tc("del dev lo root")
    c.start(a)

    start, reply = now(), Err()
    while isinstance(reply, Err) and now() - start < 15:
        reply = r("GET", key)
    verdict(
        reply != b"old",
        f"acknowledged 'new'; GET -> {reply!r}; alerts {sorted({x['kind'] for x in c.ask('alerts')})}",
    )
