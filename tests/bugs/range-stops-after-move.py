"""A range serves again once its machines are back, and an emptied disk is refilled.

Trigger: B is down under a hold while C's copy moves to D. C is paused for a moment and so misses its own
removal, and a cut between the approvers stops the log before the receipt. B falls further behind than stored entries reach, and
the other follower's disk is emptied. Then everything is back. Only the leader then has the data.
Expected: `status` says what to sign, and the range then serves, as with CONTROL=1, where the log goes on.
The bug: the two both awaited C's manifest. C still heard its leader, got no entries, and never offered one.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict
from kit_stopped_log import prepare, stop_the_log

isolate()
with Cluster(
    nodes=4,
    racks=4,
    ranges=1,
    dead_after="600s",
    range_bytes="1MiB",
    memory="128MiB",
    balance_moves_per_minute=0,
) as c:
    prepare(c)
    r = c.conn()
    assert r("SET", "balance", "saved") == b"OK"
    time.sleep(3)
    place = c.ask("locate", "balance")
    a, [b, leaving], [d] = (
        place["leader"],
        [name for name in place["voters"] if name != place["leader"]],
        set(c.named(role="node")) - set(place["voters"]),
    )
    has_logged = lambda name, version: f'"version":{version},' in Path(c.processes[name]["log"]).read_text()
    c.stop([b], signal.SIGTERM)
    c.enact("drain", leaving)
    until(lambda: has_logged(leaving, 2), 30, "the joint membership")
    time.sleep(3)
    [leader] = [
        node["name"] for node in c.ask("status")["nodes"] if node["leaders"] and node["name"] in (a, d)
    ]
    emptied = d if leader == a else a
    if not os.environ.get("CONTROL"):
        stop_the_log(c)
    c.send([leaving], signal.SIGSTOP)
    until(lambda: has_logged(d, 3), 20, "the removal")
    for _ in range(80):
        until(lambda: r("SET", "bulk", os.urandom(256 << 10)) == b"OK", 10, "a write")
    c.stop([emptied])
    shutil.rmtree(c.processes[emptied]["data_dir"])
    c.send([leaving], signal.SIGCONT)
    c.cut()
    for name in [b, emptied]:
        c.start(name)

    start, reply = now(), Err()
    while reply != b"saved" and now() - start < float(os.environ.get("WAIT", 90)):
        reply = r("GET", "balance")
        if "from only one other copy" in c.cli("status").stdout:
            c.enact("vouch")
            time.sleep(3)
    waited = now() - start
    if reply != b"saved":
        c.stop([leader], signal.SIGTERM)
        c.start(leader)
        time.sleep(8)
        print("after a restart of the leader: GET ->", r("GET", "balance"))
    verdict(
        reply == b"saved",
        f"{waited:.0f} s after everything was back, GET -> {reply!r}; alerts {sorted({x['kind'] for x in c.ask('alerts')})}",
    )
