"""Each node has one altered key, each in another range. All three give up the whole table, and with it every range.

Promise: an acknowledged write is never lost while at most one copy per range fails.
Trigger: on each stopped node (NODES), one key of a table is altered under a valid checksum, as when it flipped in the
memory of an earlier release. No two are in one range. Clients then overwrite some keys, and a node that exits is
started again 5 s later, as by systemd.
Expected: each altered copy is mended from the other two, and all keys are served.
Got: each salvage drops its table's whole span, which covers sound copies of the other ranges.
CONTROL=1 alters those rows' values instead. TORN=1 alters the keys and leaves the checksums wrong.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, now, verdict
from kit_operators import fill, waits
from kit_tables import alter, readable

isolate()
ROWS = 2_000


def key(n: int) -> bytes:
    return b"key:%08x" % (n * 2**32 // ROWS)


with Cluster(nodes=3, racks=3, ranges=32, dead_after="10m", memory="128MiB") as c:
    nodes = c.named(role="node")
    # A row of this size has a block to itself, which stores the whole key.
    rows = {key(n): b"<%04d>" % n + os.urandom(10_000) for n in range(ROWS)}
    fill(c.conn(), rows.items())
    time.sleep(3)
    c.stop(nodes, signal.SIGTERM)
    for name, n in list(zip(nodes, (30, 90, 150)))[: int(os.environ.get("NODES", "3"))]:
        store, old = Path(c.processes[name]["data_dir"]) / "store", key(n) + b"<%04d>" % n
        new = key(n) + b"<9999>" if os.environ.get("CONTROL") else key(n - 6) + b"<%04d>" % n
        alter(str(store), old, new, torn=bool(os.environ.get("TORN")))
    for name in nodes:
        c.start(name)
    start, exits = now(), 0
    due: dict[str, float] = {}
    busy = [key(n) for n in range(1, 400, 2)]
    conn = c.conn()
    while now() - start < 30:
        if now() - start < 15:
            conn.pipe([("SET", it, rows[it]) for it in busy])
        time.sleep(0.5)
        for name in nodes:
            if not c.runs(name) and due.setdefault(name, now() + 5) < now():
                exits += 1
                print(f"{now() - start:.0f} s: {name} is started again")
                del due[name]
                c.start(name)
    is_whole = waits(c, 20).returncode == 0
    sample = list(rows)[:400]
    replies = c.conn().pipe([("GET", it) for it in sample])
    failed = [reply for it, reply in zip(sample, replies) if reply != rows[it]]
    print(c.cli("health").stdout[:2500])
    c.stop([name for name in nodes if c.runs(name)])
    files = [it for folder in ("store", "wal") for it in c.dir.glob(f"data/n*/{folder}/*") if it.is_file()]
    # The rows from here on are in ranges of which no copy was altered.
    gone = {rows[key(n)][:32] for n in range(200, 400, 2)}
    for file in files:
        data = readable(file)
        gone = {it for it in gone if it not in data}
    verdict(
        not failed,
        f"{exits} exits; whole: {is_whole}; {len(failed)} of {len(sample)} keys fail: {str(failed[:1])[:120]}; "
        f"of 100 rows in ranges that had no fault, {len(gone)} are in no node's store or log",
    )
