"""Overwritten and deleted rows "take up to half as much space again as the live data".

Trigger: 300 MiB of 100 KB values are each overwritten with a short one, as when documents are replaced by
pointers to an archive. Ordinary writes to other keys go on, so there are checkpoints.
Expected: the tables shrink to about 1.5 times the live data.
Got: they keep all 300 MiB for good, beside about 2 MiB of live data. The plan for merging takes each newer
byte to replace at most one old byte, so it never finds a merge worth while.
CONTROL=1 deletes the keys first, and then sets the short values.
"""

import os
import random
import time

from kit import Cluster, isolate, now, verdict
from kit_store import du, retry

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB") as c:
    r, pool, keys = c.conn(), os.urandom(1 << 21), ["doc:%05d" % number for number in range(3000)]

    def churn(mib: int) -> None:
        """Overwrites one key, which fills buffers and leaves nothing behind."""
        for _ in range(mib * 10):
            assert retry(r, "SET", "zzz", pool[:100_000]) == b"OK"

    for key in keys:
        at = random.randrange(1 << 20)
        assert retry(r, "SET", key, pool[at : at + 100_000]) == b"OK"
    churn(40)
    time.sleep(5)
    stored = lambda: {name: du(c.processes[name]["data_dir"] + "/store") for name in c.named(role="node")}
    print("MiB of tables, with 286 MiB live:", stored())
    if os.environ.get("CONTROL"):
        assert all(retry(r, "DEL", key) == 1 for key in keys)
        churn(40)
    assert all(retry(r, "SET", key, "archived:" + "x" * 600) == b"OK" for key in keys)
    start = now()
    while max(stored().values()) > 40 and now() - start < 110:
        churn(10)
        time.sleep(2)
    verdict(
        max(stored().values()) <= 40,
        f"{now() - start:.0f} s later, 2 MiB of live data take {stored()} MiB of tables",
    )
