"""An EXEC whose watched key was written gets an array, which asks for a repeat, if it has a repeat and finds no room.

Promise: "`EXEC` answers nil if a watched key was written", and one that did not run gets "never an error that asks for a
repeat" (docs/use/commands.md).
Trigger: a tag is full. A transaction has a repeat under ONCE and a new write there, and its watched key, in a busier tag, has been
written.
Expected: nil, as for repeats alone, or EXECABORT, as for new writes alone.
Happens: [the first reply, TAGFULL, TAGFULL]. The watches are looked at only if every write is a repeat.
CONTROL=1: the tag is not full.
"""

import os
import time

from kit import Cluster, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=4, range_bytes="256KiB", memory="128MiB") as c:
    conn, other, payment = c.conn(), c.conn(), ("ONCE", "rent", "INCRBY", "{bank}balance", 5)
    assert conn(*payment) == 5
    is_full = lambda: str(conn("SET", f"{{bank}}{time.time_ns()}", "x" * 50_000)).startswith("TAGFULL")
    if not os.environ.get("CONTROL"):
        until(is_full, 60, "a full tag")
    for number in range(50):  # This makes the watched tag the busiest, and so the transaction's home.
        assert conn("MSET", "{zoe}limit", 0, f"{{other{number}}}", 0) == b"OK"
    assert conn("WATCH", "{zoe}limit") == other("SET", "{zoe}limit", 1) == b"OK"
    writes = [("SET", "{bank}note", 1), ("SET", "{zoe}limit", 2)]
    reply = conn.pipe([("MULTI",), payment, *writes, ("EXEC",)])[-1]
    verdict(not isinstance(reply, list), f"after a changed watch, EXEC gave {reply}")
