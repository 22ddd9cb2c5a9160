"""Every command is answered within 4 s.

Trigger: all nodes are paused. One client writes 20,000 SETs on as many tags, and reads the replies.
Expected: errors, within 4 s. Got: the router read 4,096 at a time, and each lot began its time when the
last had used up its own.
CONTROL=1 writes 2,000.
"""

import os
import signal

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
with Cluster(nodes=3, racks=3, ranges=4, dead_after="10m") as c:
    conn, nodes = c.conn(timeout=60), c.named(role="node")
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    c.send(nodes, signal.SIGSTOP)
    commands = [("SET", f"k{n}", 1) for n in range(2_000 if os.environ.get("CONTROL") else 20_000)]
    start, replies = now(), conn.pipe(commands)
    taken = now() - start
    c.send(nodes, signal.SIGCONT)
    assert all(isinstance(reply, Err) for reply in replies)
    until(lambda: conn("SET", "k", 2) == b"OK", 20, "the range serves again")
    verdict(taken < 4.5, f"{len(replies)} commands were answered in {taken:.1f} s")
