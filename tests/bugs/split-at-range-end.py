""" "A range splits past range_bytes or when busy".

Trigger: for a few seconds a range is busy, and half of its requests are RANGE ... REV listings that come down
into it from the range above ("the latest records"). Later, in a calm cluster, it grows to five times
range_bytes.
Expected: it splits.
Got: it never splits under that leader. Such a listing is sampled by its upper bound, which is the range's own
end. The leader chooses that as the key to split at, can never use it, and never replaces it with the key that
its survey finds.
CONTROL=1 lists forwards.
"""

import os
import tempfile
import time
from pathlib import Path

from kit import Cluster, enc, isolate, now, verdict
from kit_store import retry

isolate()

splits = Path(tempfile.mkstemp()[1])
splits.write_text("m\n")
with Cluster(nodes=3, racks=3, split_keys=splits, range_bytes="16MiB", range_ops_per_s=500) as c:
    splits.unlink()
    r, start = c.conn(), now()
    assert retry(r, "SET", "a", "1") == b"OK"
    listing = ("RANGE", "a", "z", "LIMIT", 10, *([] if os.environ.get("CONTROL") else ["REV"]))
    conns = [c.conn() for _ in range(8)]
    while now() - start < 12:
        for conn in conns:
            conn.socket.sendall(enc("SET", "a", "1") + enc(*listing))
        [(conn.read(), conn.read()) for conn in conns]
    time.sleep(3)
    before, value = c.ask("status")["ranges"], os.urandom(200_000)
    for number in range(420):
        assert retry(r, "SET", "b%04d" % number, value) == b"OK"
        time.sleep(0.02)
    start = now()
    while c.ask("status")["ranges"] == before and now() - start < 45:
        retry(r, "SET", "a", "1")
        time.sleep(1)
    after = c.ask("status")["ranges"]
    verdict(
        after > before,
        f"80 MiB went into a range of at most 16 MiB, and {now() - start:.0f} s later {before} ranges have become {after}",
    )
