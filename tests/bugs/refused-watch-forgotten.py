"""EXEC aborts if a watched key was written, or if the WATCH was refused.

Trigger: WATCH a gets TRYAGAIN, since the range has no leader for 3.5 s. The range returns, and another client
writes a. The connection goes on with WATCH b, MULTI, SET a, EXEC, as one does that has pipelined them or has
not looked at the error.
Expected: EXEC replies nil, since a WATCH was refused and its key was written.
Got: the second WATCH gives both keys its own, later mark. The transaction runs, and overwrites the other
client's write.
CONTROL=1 leaves out the second WATCH.
"""

import os
import signal

from kit import Cluster, isolate, until, verdict

isolate()
CONTROL = bool(os.environ.get("CONTROL"))

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    conn, other, nodes = c.conn(), c.conn(), c.named(role="node")
    until(lambda: conn("SET", "{t}a", 100) == b"OK", 20, "the range serves")
    c.send(nodes, signal.SIGSTOP)
    refusal = conn("WATCH", "{t}a")
    c.send(nodes, signal.SIGCONT)
    assert str(refusal).startswith("TRYAGAIN"), refusal
    until(lambda: other("SET", "{t}a", 555) == b"OK", 20, "the range serves again")
    replies = conn.pipe([("WATCH", "{t}b")] * (not CONTROL) + [("MULTI",), ("SET", "{t}a", 70), ("EXEC",)])
    print(f"WATCH a: {refusal!r}; another client sets a; then {replies}; a is {other('GET', '{t}a')}")
    verdict(not isinstance(replies[-1], list), f"EXEC after a refused WATCH gave {replies[-1]}")
