"""A client that writes its whole pipeline before it reads, as redis-py does, gets its replies.

Trigger: a bulk loader writes 1,500,000 small SETs, whose replies come to 7.5 MB. Early on, 300 other connections send
a burst of 4,000 SETs each, so the router refuses some connections for overload. No process fails.
Expected: some commands fail, and all are answered. Got: overload's refusals go on until they have been read, and unlike
a bar's they are not kept as a count. They reach 64 MiB, the router stops reading, and both sides wait for ever.
CONTROL=1 has no burst.
"""

import collections
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, enc, isolate, until, verdict

isolate()
N, LOADERS = int(os.environ.get("N", 1_500_000)), int(os.environ.get("LOADERS", 2))

with Cluster(nodes=3, racks=3, ranges=4, dead_after="10m", memory="256MiB") as c:
    probe = c.conn()
    until(lambda: probe("SET", "k", 1) == b"OK", 20, "the range serves")
    data = memoryview(b"".join(enc("SET", b"{t%d}k" % n, b"v" * 20) for n in range(1000)) * (N // 1000))

    def load(_: int) -> str:
        conn, sent = c.conn(timeout=25), 0
        try:
            while sent < len(data):
                sent += conn.socket.send(data[sent : sent + 65536])
        except TimeoutError:
            head = collections.Counter(str(conn.read())[:30] for _ in range(1_000_000))
            return f"HUNG at {100 * sent // len(data)}% {dict(head)}"
        return str(dict(collections.Counter(conn.input.readline()[:30] for _ in range(N))))

    crowd, burst = [c.conn() for _ in range(300)], b"".join(enc("SET", f"c{n}", 1) for n in range(4000))
    if not os.environ.get("CONTROL"):
        threading.Timer(0.2, lambda: [conn.socket.sendall(burst) for conn in crowd]).start()
    results = list(ThreadPoolExecutor(LOADERS).map(load, range(LOADERS)))
    print(*results, sep="\n")
    hung = sum(it.startswith("HUNG") for it in results)
    verdict(not hung, f"{hung} of {LOADERS} pipelines hung: the router took nothing for 25 s")
