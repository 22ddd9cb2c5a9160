"""Every command is answered within 4 s, if only with an error (but for SNAPSHOT, and pipelined reads of
large values).

Trigger: a range has no majority, and one client, on an otherwise idle cluster, pipelines 15,000 small SETs
(about 500 KB, sent in a few ms).
Expected: all have an error within 4 s. Happens: they are answered some 4,900 at a time, 3.5 s apart, so the
last waits over 10 s.
CONTROL=1: the pipeline has 3,000.
"""

import os
import time

from kit import Cluster, enc, isolate, now, until, verdict

isolate()
count = 3000 if os.environ.get("CONTROL") == "1" else 15000
with Cluster(nodes=3, racks=3, ranges=1, dead_after="120s") as c:
    r = c.conn(timeout=60)
    until(lambda: r("SET", "warm", 1) == b"OK", 30, "service")
    c.stop(c.named(role="node")[:2])
    time.sleep(1)
    r.socket.sendall(b"".join(enc("SET", "{d}k", n) for n in range(count)))
    sent = now()
    waits = [(r.read(), now() - sent)[1] for _ in range(count)]
    verdict(
        waits[-1] < 5,
        f"{sum(it > 4 for it in waits)} of {count} replies came over 4 s after the last byte was sent; the last after {waits[-1]:.1f} s",
    )
