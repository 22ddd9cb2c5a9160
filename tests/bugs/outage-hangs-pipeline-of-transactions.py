"""A client that writes a whole pipeline of small transactions before it reads hangs for good after a short
outage.

Promise: every command is answered.
Trigger: 900,000 times MULTI, SET, EXEC over 1,000 tags, whose replies come to 22 MB. All nodes are paused for
5 s early on.
Expected: some transactions fail, and all commands are answered. Happens: OK and QUEUED come between the
refusals, so they make no run that could be counted. The session reaches 64 MiB, the router stops
reading, and both sides wait for ever.
CONTROL=1 has no pause. N sets the count.
"""

import collections
import os
import signal
import threading

from kit import Cluster, enc, isolate, now, until, verdict

isolate()
N = int(os.environ.get("N", 900_000))

with Cluster(nodes=3, racks=3, ranges=4, dead_after="10m") as c:
    conn, nodes = c.conn(timeout=20), c.named(role="node")
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    data = memoryview(
        b"".join(
            enc("MULTI") + enc("SET", b"{t%d}%d" % (n % 1000, n // 1000 % 10), b"v" * 100) + enc("EXEC")
            for n in range(N)
        )
    )
    if not os.environ.get("CONTROL"):
        threading.Timer(0.3, c.send, (nodes, signal.SIGSTOP)).start()
        threading.Timer(5.3, c.send, (nodes, signal.SIGCONT)).start()
    sent, start = 0, now()
    try:
        while sent < len(data):
            sent += conn.socket.send(data[sent : sent + 65536])
    except TimeoutError:
        verdict(
            False,
            f"the router took nothing for 20 s, after {sent * N // len(data)} of {N} transactions; another connection's SET gives {c.conn()('SET', '{t1}1', 1)}",
        )
    verdict(
        True, f"in {now() - start:.0f} s: {collections.Counter(str(conn.read())[:24] for _ in range(3 * N))}"
    )
