"""DELRANGE never finishes while snapshots overlap, since each new snapshot makes it start again.

Promise: "Go on from there", and "An open snapshot keeps the deleted values, and the purge then takes time for
each key".
Trigger: a report makes a new snapshot every 15 s (EVERY) and then drops the one before. One range has a
million small keys.
Expected: DELRANGE, repeated as its error advises, ends in about the time that it takes under one snapshot.
What happens: it gets PARTIAL with its own start key for good, and writes the same old values again for each
snapshot.
CONTROL=1: one snapshot stays open.
"""

import os
import threading
import time

from kit import Cluster, Conn, Err, isolate, now, verdict
from kit_store import purger, retry, transient

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB", range_ops_per_s=10**7) as c:
    r, made = Conn(c.routers[0], *purger(c)), []
    for tag in range(500):
        assert (
            retry(r, "MSET", *[word for at in range(2000) for word in (b"{%04d}%04d" % (tag, at), b"v" * 50)])
            == b"OK"
        )
    made.append(retry(r, "SNAPSHOT", "CREATE"))
    assert not isinstance(made[0], Err)

    def report() -> None:
        own = c.conn()
        while True:
            time.sleep(float(os.environ.get("EVERY", 15)))
            if not isinstance(token := own("SNAPSHOT", "CREATE"), Err):
                own("SNAPSHOT", "DROP", made[-1])
                made.append(token)

    if not os.environ.get("CONTROL"):
        threading.Thread(target=report, daemon=True).start()
    began, calls = now(), 1
    while transient(reply := r("DELRANGE", "{", "{:")) and now() - began < 120:
        calls += 1
    verdict(
        reply == b"OK", f"{reply} after {calls} calls in {now() - began:.0f} s, beside {len(made)} snapshots"
    )
