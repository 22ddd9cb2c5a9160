"""A client that writes its whole pipeline before it reads, as redis-py does, gets its replies.

Trigger: a pipeline of 1,000,000 small SETs over 1,000 tags, whose replies come to 5 MB. All nodes are paused
for 5 s early on.
Expected: some commands fail, and all are answered. Got: the bars never lift, as the client does not read yet.
So every later write gets a TRYAGAIN of 87 bytes, these reach 64 MiB, the router stops reading, and both sides
wait for ever.
CONTROL=1 has no pause.
"""

import collections
import os
import signal
import threading

from kit import Cluster, enc, isolate, now, until, verdict

isolate()
N = int(os.environ.get("N", 1_000_000))

with Cluster(nodes=3, racks=3, ranges=4, dead_after="10m") as c:
    conn, nodes = c.conn(timeout=25), c.named(role="node")
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    data = memoryview(
        b"".join(enc("SET", b"{t%d}%d" % (n % 1000, n // 1000 % 10), b"v" * 20) for n in range(N))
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
            f"the router took nothing for 25 s, after {100 * sent // len(data)}% of the pipeline; another connection's SET gives {c.conn()('SET', '{t1}1', 1)}",
        )
    verdict(True, f"in {now() - start:.0f} s: {collections.Counter(str(conn.read())[:24] for _ in range(N))}")
