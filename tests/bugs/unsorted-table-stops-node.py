"""A table that an earlier release wrote out of order stops its node at each merge, for good.

Promise: an altered copy is rebuilt unaided. docs/internals/storage.md: a damaged table is salvaged at the next start.
Trigger: one key in a stopped node's table is altered under a valid checksum, as when it flipped in the memory of an earlier
release. Clients then overwrite keys, and the node is restarted at each exit.
Expected: the node exits once at most, and is refilled.
Got: it exits with "rows are out of order" soon after each start.
CONTROL=1 alters that row's value instead.
"""

import os
import signal
import time

from kit import Cluster, isolate, now, verdict
from kit_operators import fill, patiently, waits
from kit_tables import alter

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="128MiB") as c:
    r, victim = c.conn(), "n1"
    # A row of this size has a block to itself, which stores the whole key.
    rows = {b"acct:%04d" % n: b"<%04d>" % n + os.urandom(10_000) for n in range(2_000)}
    fill(r, rows.items())
    time.sleep(3)
    c.stop([victim], signal.SIGTERM)
    altered = b"acct:0100<0900>" if os.environ.get("CONTROL") else b"acct:0098<0100>"
    alter(f"{c.processes[victim]['data_dir']}/store", b"acct:0100<0100>", altered)
    c.start(victim)
    start, exits = now(), 0
    while now() - start < 30:
        rows.update({key: os.urandom(10_000) for key in list(rows)[1::2]})
        fill(r, list(rows.items())[1::2])
        time.sleep(1)
        if not c.runs(victim):
            exits += 1
            c.start(victim)
    is_whole = waits(c, 30).returncode == 0
    c.stop(["n2"])
    wrong = [
        it[:60]
        for key in list(rows)[90:110]
        if is_whole and (it := patiently(c, 5, "GET", key) or "nil") != rows[key]
    ]
    verdict(
        exits <= 1 and is_whole and not wrong,
        f"{victim} exited {exits} times; whole: {is_whole}; wrong: {wrong}",
    )
