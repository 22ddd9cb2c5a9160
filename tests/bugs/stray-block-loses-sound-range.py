"""Each node has one altered bit, each in another range. All three give up a fourth range, which had no fault.

Promise: an acknowledged write is never lost while at most one copy per range fails.
Trigger: that of unsorted-tables-lose-other-ranges.py with small rows. On each stopped node (NODES), one bit of a
block's first key is altered under a valid checksum: `key:` becomes `Key:`. The block's other rows share that prefix.
Expected: each altered copy is mended from the other two, and all keys are served.
Got: the salvage also gives up the keys that those rows state. No such key exists, but they lie in the first range, so
every node discards its sound copy of that range.
CONTROL=1 alters a bit of that row's value instead. TORN=1 alters the key and leaves the checksum wrong.
"""

import os
import re
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, now, verdict
from kit_operators import fill, patiently, waits
from kit_tables import alter, readable

isolate()
ROWS = 3_200


def key(n: int) -> bytes:
    return b"key:%08x" % (n * 2**32 // ROWS)


with Cluster(nodes=3, racks=3, ranges=16, dead_after="10m", memory="128MiB") as c:
    nodes = c.named(role="node")
    rows = {key(n): os.urandom(300) for n in range(ROWS)}

    def churn(count: int) -> None:
        for _ in range(count):
            patiently(c, 1, "SET", "zz", os.urandom(500_000))

    # With this key, the table begins below the altered ones.
    fill(c.conn(), [("Accounts", ROWS), *rows.items()])
    churn(130)
    time.sleep(1)
    c.stop(nodes, signal.SIGTERM)
    for name, digit in list(zip(nodes, b"48c"))[: int(os.environ.get("NODES", "3"))]:
        store = Path(c.processes[name]["data_dir"]) / "store"
        data = b"".join(readable(it) for it in store.glob("*.table"))
        # Only the first row of a block has its whole key.
        old = next(
            it + rows[it][:1]
            for it in re.findall(b"key:%c[4-9][0-9a-f]{6}" % digit, data)
            if it + rows.get(it, b"-") in data
        )
        new = old[:-1] + bytes([old[-1] ^ 32]) if os.environ.get("CONTROL") else b"K" + old[1:]
        print(f"{name}: {old[:-1]!r} is altered")
        alter(str(store), old, new, torn=bool(os.environ.get("TORN")))
    # The first range's rows, of which no copy was altered.
    sound = [key(n) for n in range(ROWS // 16)]
    for name in nodes:
        c.start(name)
    start = now()
    while now() - start < 12:
        c.conn().pipe([("SET", it, rows[it]) for it in list(rows)[ROWS // 16 :: 97]])
        churn(10)
        time.sleep(0.3)
    is_whole = waits(c, 20).returncode == 0
    replies = c.conn().pipe([("GET", it) for it in sound])
    failed = [reply for it, reply in zip(sound, replies) if reply != rows[it]]
    print(c.cli("health").stdout[:2500])
    for name in nodes:
        print(name, re.findall(r'"span":"(.*?)","target', Path(c.processes[name]["log"]).read_text()))
    if failed:
        c.stop([name for name in nodes if c.runs(name)], signal.SIGTERM)
        for name in nodes:
            c.start(name)
        print("after a restart of all nodes:", str(patiently(c, 10, "GET", sound[0]))[:80])
    verdict(
        not failed,
        f"whole: {is_whole}; {len(failed)} of the first range's {len(sound)} keys fail: {str(failed[:1])[:120]}",
    )
