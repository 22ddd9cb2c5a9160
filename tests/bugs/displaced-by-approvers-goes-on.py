"""A process that the approvers tell of another start goes on voting, and makes a majority with a lagging
copy.

Promise: docs/operate/outages.md, "Two processes with one key": "while both run they take A's place from each other,
and lose nothing".
Trigger: B is cut off, so A has shut it out. A's host freezes, and A is started on a new host from a snapshot
of its disk (`draft edit --address`). That start is proved, and acknowledges a write with C. Then the new host
and C fail, as in one site, while the old host thaws and B returns.
Expected: TRYAGAIN until C returns. The approvers all name a start that the old host does not know. Happens:
the old host reports `disk-old`, has the approvers record it again, lets B back, and serves the old value. It
acknowledges writes too, so one side's are lost.
CONTROL=1: the old host is restarted instead of thawed, and waits for C.
CUT=1: nothing fails at the end. The new host and C are only cut off from the rest.
REFILLED=1: the old host had begun on an emptied disk, so it has counted its strangers among the approvers
already.
"""

import os
import shutil
import signal
import time

from kit import Cluster, isolate, now, verdict
from kit_operators import must, patiently, waits

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="128MiB") as c:
    is_cut = os.environ.get("CUT")
    c.prepare_cuts(
        [
            name
            for name in c.processes
            if c.processes[name]["role"] in ("node", "approver", "router")[: 3 if is_cut else 1]
        ]
    )
    assert patiently(c, 20, "SET", "balance", "old") == b"OK"
    must(waits(c, 60))
    a, lagging, holder = c.ask("locate", "balance")["voters"]
    if os.environ.get("REFILLED"):
        c.stop([a])
        shutil.rmtree(c.processes[a]["data_dir"])
        c.start(a, group=c.processes[a]["gid"])
        time.sleep(3)
        must(waits(c, 60))
    time.sleep(1)
    c.cut(*[(lagging, other) for other in c.processes if other != lagging])
    assert patiently(c, 20, "SET", "balance", "old") == b"OK"
    time.sleep(4)

    c.send([a], signal.SIGSTOP)
    old = c.processes[a]
    shutil.copytree(old["data_dir"], old["data_dir"] + "b")
    argv = [
        word.replace(f"/data/{a}", f"/data/{a}b")
        .replace(f"/run/{a}", f"/run/{a}b")
        .replace(f"/{a}.log", f"/{a}b.log")
        for word in old["argv"]
    ]
    argv[argv.index("--listen") + 1] = "127.0.0.1:7100"
    c.processes["new"] = dict(old, name="new", argv=argv, address="127.0.0.1:7100", gid=5100)
    c.cut(*[(lagging, other) for other in c.processes if other != lagging])
    c.enact("edit", a, "--address", "127.0.0.1:7100")
    c.start("new", group=5100)
    assert (
        patiently(c, 30, "GET", "balance") == b"old"
    )  # Or the write would wait in the frozen host's socket too.
    assert patiently(c, 10, "SET", "balance", "new") == b"OK"
    assert patiently(c, 10, "GET", "balance") == b"new"

    if is_cut:
        c.cut(
            *[
                (one, other)
                for one in ("new", holder)
                for other in c.processes
                if other not in ("new", holder)
            ]
        )
    else:
        c.stop(["new", holder])
        c.cut()
    time.sleep(1)
    if os.environ.get("CONTROL"):
        c.stop([a])
        c.start(a, group=old.get("gid"))
    c.send([a], signal.SIGCONT)
    start, reply = now(), patiently(c, 25, "GET", "balance")
    written = patiently(c, 0, "SET", "receipt", "kept")
    kinds = lambda: sorted({alert["kind"] for alert in c.ask("alerts")})
    print(
        f"without {holder}, after {now() - start:.1f} s: GET -> {reply!r}, SET -> {written!r}; alerts: {kinds()}"
    )
    c.cut() if is_cut else c.start(holder)
    if not is_cut:
        c.start("new")
    time.sleep(3)
    c.stop([a])
    time.sleep(3)
    final, receipt = patiently(c, 40, "GET", "balance"), patiently(c, 10, "GET", "receipt")
    print(
        f"with every node back, and the old host stopped: GET -> {final!r} and {receipt!r}; alerts: {kinds()}"
    )
    verdict(
        reply != b"old" and final == b"new" and (written != b"OK" or receipt == b"kept"),
        f"acknowledged 'new'; read {reply!r}, and at the end {final!r}; the later write got {written!r:.12}, and reads {receipt!r}",
    )
