""" "A turn of a node's loop takes about 10 ms, so large writes, long reads and cold rows do not hold up a GET
or make the node look dead." Keys of 4 KiB, and 5,000 keys in a command, are served.

Trigger: with default settings, one tag with a long binary name (4,000 zero bytes) has 250 ONCE ids, which lie
just before an ordinary tag's in the nodes' tables. A client resends a transaction of 5,000 ONCE commands to
the ordinary tag, while another reads other ranges.
Expected: the repeat gets its first reply in about 0.1 s, and no GET waits for long.
Got: the repeat gets UNKNOWN after 3.5 s, and GETs in other ranges wait for seconds or fail, since each node's
event loop is held up. The long keys make their section's index 2 MiB. That is more than one shard of the
cache of indexes takes, so it is never cached, and each of the 5,000 lookups reads, checks and decodes it
again. The shards are smaller the more cores the machine has: this was seen with 32. With fewer, set
MEMORY=256MiB or 128MiB.
CONTROL=1 gives that tag a name of 8 bytes. LONG and MEMORY set the name's length and --memory.
"""

import os
import tempfile
import threading
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, verdict
from kit_store import retry

isolate()

LONG, MEMORY = (
    8 if os.environ.get("CONTROL") else int(os.environ.get("LONG", 4000)),
    os.environ.get("MEMORY", "1GiB"),
)
splits = Path(tempfile.mkstemp()[1])
splits.write_text("b\nc\nd\ne\nf\n")
with Cluster(nodes=3, racks=3, split_keys=splits, memory=MEMORY) as c:
    splits.unlink()
    r, nodes = c.conn(), c.named(role="node")
    keys = ["{z}%04d" % number for number in range(5000)]
    for number in range(250):
        assert retry(r, "ONCE", number, "SET", b"{%s}" % (b"\0" * LONG), "1") == b"OK"
    batch = [("MULTI",), *[("ONCE", key, "INCR", key) for key in keys], ("EXEC",)]
    assert r.pipe(batch)[-1] == [1] * 5000
    for _ in range(1500):  # Has the nodes write their buffers to tables.
        assert retry(r, "SET", "~", os.urandom(100_000)) == b"OK"
    time.sleep(2)
    worst, failed, is_over = 0.0, [], False

    def watch() -> None:
        global worst
        other = c.conn()
        while not is_over:
            for key in "abcde":
                start, reply = now(), other("GET", key)
                worst = max(worst, now() - start)
                failed.extend([reply[:8]] if isinstance(reply, Err) else [])
            time.sleep(0.01)

    watcher = threading.Thread(target=watch)
    watcher.start()
    start, reply = now(), r.pipe(batch)[-1]
    print(f"the repeat got {str(reply)[:40]} after {now() - start:.1f} s")
    time.sleep(20)
    is_over = True
    watcher.join()
    verdict(
        worst < 0.7 and reply == [1] * 5000,
        f"the slowest GET in other ranges took {worst:.2f} s, and {len(failed)} failed {set(failed) or ''}",
    )
