"""A rebuild's signature admits its survivor only for the new range's second copy, and not once the range has served.

Trigger: a range is rebuilt, gets its three copies and serves. Later one voter is drained, and the new copy's
node is cut off from the voters for a moment. Two disks are emptied, and a balance on the third, the old
survivor, changes under a valid checksum. No one signs anything.
Expected: the copies wait for operators. The bug: the learner takes the survivor's image under the old rebuild,
the emptied voters take it from those two, and GET gives the altered balance.
CONTROL=1: the range was never rebuilt.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, now, until, verdict
from kit_operators import draft, must, waits
from kit_tables import alter

isolate()


is_control = bool(os.environ.get("CONTROL"))
count = 4 if is_control else 6
with Cluster(
    nodes=count, racks=count, ranges=1, dead_after="3s", memory="128MiB", balance_moves_per_minute=0
) as c:
    r, padding, nodes = c.conn(), os.urandom(8000), c.named(role="node")
    assert r("SET", "balance", b"=0500=") == b"OK"
    source, *lost = c.ask("locate", "balance")["voters"]
    if not is_control:
        time.sleep(1)
        c.stop(lost)
        c.enact("waiver", *lost)
        must(waits(c, 40, "--dead", *lost))
        must(c.cli("submit", draft(c, "rebuild", *lost)[0]))
        nodes = [name for name in nodes if name not in lost]
    until(lambda: r("SET", "balance", b"=1000=" + padding) == b"OK", 30, "service")
    c.enact("limits", "--dead-after", "60s")
    emptied = [name for name in c.ask("locate", "balance")["voters"] if name != source]
    [new] = set(nodes) - {source, *emptied}
    for _ in range(150):
        until(lambda: r("SET", "bulk", os.urandom(256 << 10)) == b"OK", 10, "a write")
    c.prepare_cuts(nodes)
    until(lambda: c.ask("status")["under_replicated"] == 0, 30, "whole")
    time.sleep(3)

    log = Path(c.processes[source]["log"])
    steps = log.read_text().count("membership committed")
    c.cut(*[(new, name) for name in emptied])
    c.enact("drain", emptied[0])
    until(lambda: log.read_text().count("membership committed") > steps, 30, "the learner")
    c.stop([*emptied, source], signal.SIGTERM)
    assert "image begun" not in Path(c.processes[new]["log"]).read_text()
    for name in emptied:
        shutil.rmtree(c.processes[name]["data_dir"])
    alter(c.processes[source]["data_dir"] + "/store", b"=1000=" + padding[:16], b"=9000=")
    c.cut()
    for name in source, *emptied:
        c.start(name)

    start = now()
    while now() - start < 30:
        reply = r("GET", "balance")
        if isinstance(reply, bytes):
            verdict(False, f"no one signed, and GET -> {reply[:6]!r} after {now() - start:.0f} s")
        time.sleep(0.5)
    says = [line[:70] for line in c.cli("status").stdout.splitlines() if "WAITING" in line]
    verdict(says, f"GET -> {reply!r:.40}; {says}")
