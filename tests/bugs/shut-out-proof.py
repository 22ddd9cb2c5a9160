"""A node goes on without a silent voter only if its disk has forgotten nothing that the range needs.

Trigger: the link between the followers A and C is down, so A has shut C out. The leader L, whose disk is slow
for a few milliseconds, acknowledges a write that A and C have synced. Then L's process crashes, C goes down,
and A's machine reboots with its disk's last write lost (the drive cache of docs/operate/outages.md). Only that one
disk is at fault.
Expected: GET gives the new value, or TRYAGAIN until C returns. CONTROL=1 leaves L's disk fast, and gives the
new value. A leader that waits for its own sync does not acknowledge the write at all. Then either value is
right. Happens: A takes its record of shutting C out for a proof, though what it forgot was promised to L,
which never had it on disk. L's page proves L. They serve the old value at once, with no operator, and the
write is lost with no alert.
"""

import os
import shutil
import signal
import threading
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict
from kit_faults import faulty_disk

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="60s") as c:
    flag, backup = c.scratch / "slow", c.scratch / "wal-before"
    whole = lambda: c.ask("status")["under_replicated"] == 0
    leads = lambda name: any(node["name"] == name and node["leaders"] for node in c.ask("status")["nodes"])
    r = c.conn()
    assert r("SET", "balance", "old") == b"OK"
    time.sleep(3)
    leader = c.ask("locate", "balance")["leader"]
    a, dark = [name for name in c.named(role="node") if name != leader]
    c.prepare_cuts([a, dark])
    c.stop([leader], signal.SIGTERM)
    c.start(leader, env=faulty_disk("pwrite", "hangs", "/wal/", during=flag))
    time.sleep(2)
    until(lambda: whole() and leads(leader), 30, "the usual leader")
    c.cut((a, dark))
    time.sleep(3)
    assert leads(leader) and r("GET", "balance") == b"old"

    written = []
    wal = Path(c.processes[a]["data_dir"]) / "wal"
    shutil.copytree(wal, backup)
    if os.environ.get("CONTROL"):
        written.append(r("SET", "balance", "new"))
        assert written == [b"OK"]
        time.sleep(0.02)
    else:
        flag.touch()
        # The leader's disk must stall for less than the 700 ms after which the range would fail over.
        writer = threading.Thread(
            target=lambda: written.append(c.conn()("SET", "balance", "new")), daemon=True
        )
        writer.start()
        writer.join(0.3)
    is_acknowledged = written == [b"OK"]
    c.stop([a, leader, dark])
    flag.unlink(missing_ok=True)
    c.cut()
    shutil.rmtree(wal)
    shutil.copytree(backup, wal)
    shutil.rmtree(c.dir / "run" / a, ignore_errors=True)
    c.start(leader)
    c.start(a)

    start, reply = now(), Err()
    while isinstance(reply, Err) and now() - start < 10:
        reply = r("GET", "balance")
    kinds = lambda: sorted({alert["kind"] for alert in c.ask("alerts")})
    print(f"with {dark} down, after {now() - start:.1f} s: GET -> {reply!r}; alerts: {kinds()}")
    c.start(dark)
    time.sleep(3)
    until(lambda: not isinstance(r("GET", "balance"), Err) and whole(), 60, "whole again")
    final = r("GET", "balance")
    print(f"with every node back: GET -> {final!r}; alerts: {kinds()}")
    is_kept = reply != b"old" and final == b"new"
    is_steady = final in (b"old", b"new") and (reply, final) != (b"new", b"old")
    verdict(
        is_kept if is_acknowledged else is_steady and (is_kept or written != [b"OK"] or final == b"new"),
        f"acknowledged before the crash: {is_acknowledged}; read {reply!r}, and at the end {final!r}",
    )
