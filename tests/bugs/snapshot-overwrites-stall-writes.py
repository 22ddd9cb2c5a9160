"""Under a snapshot, small SETs over large values stop every write on the node for seconds.

Promise: with a snapshot, "writes pause at most 250 ms", one client's commands do not get another's refused.
Trigger: 400 values of 1 MiB lie in 4 ranges. A snapshot is open (as during any backup), and a client
overwrites each with one byte.
Expected: another client, which writes 20 kB values one at a time to another range, is never refused.
What happens: the old values count for nothing in the store's buffer, and the next checkpoint must copy them
all. Meanwhile the buffer fills, and all leaders on the node refuse writes.
CONTROL=1: no snapshot.
"""

import os
import tempfile
import time
from collections import Counter
from pathlib import Path

from kit import Cluster, Err, isolate, now, verdict
from kit_store import retry

isolate()

splits = Path(tempfile.mkstemp()[1])
splits.write_text("".join("{t%d}\n" % tag for tag in range(4)))
with Cluster(nodes=3, racks=3, split_keys=splits, memory=os.environ.get("MEMORY", "256MiB")) as c:
    splits.unlink()
    r, value = c.conn(), os.urandom(1 << 20)
    keys = ["{t%d}%03d" % (tag, number) for tag in range(4) for number in range(100)]
    for key in keys:
        assert retry(r, "SET", key, value) == b"OK"
    time.sleep(5)
    if not os.environ.get("CONTROL"):
        assert not isinstance(retry(r, "SNAPSHOT", "CREATE"), Err)
    for key in keys:
        assert retry(r, "SET", key, "x") == b"OK"
    errors, last, gap, began = Counter(), now(), 0.0, now()
    for number in range(6000):
        if isinstance(reply := r("SET", f"other:{number % 100}", value[:20000]), Err):
            errors[reply[:50]] += 1
        else:
            gap, last = max(gap, now() - last), now()
    verdict(
        not errors and gap < 1,
        f"6000 writes in {now() - began:.1f} s; the longest time with none acknowledged was {gap:.2f} s; errors {dict(errors)}",
    )
