"""Pipelined reads of large values are slowed by a slow client, and not refused.

Trigger: in a sound, idle cluster, a client pipelines 6,000 GETs of 200 kB values and handles each reply as it
comes, in 50 ms. After 3 s it stops for 2 s, as for a flush or a garbage collection, and then reads on.
Expected: every value.
Got: the router takes the pause for an outage, and sends nothing more even when the client reads again.
CONTROL=1 does not stop.
"""

import collections
import os
import time

from kit import Cluster, Err, enc, isolate, now, until, verdict

isolate()
COUNT = 6_000

with Cluster(nodes=3, racks=3, ranges=1) as c:
    conn = c.conn()
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    assert conn.pipe([("SET", f"k{n}", b"v" * 200_000) for n in range(100)]) == [b"OK"] * 100
    requests = b"".join(enc("GET", f"k{n % 100}") for n in range(COUNT))
    conn.stream(requests)
    replies: collections.Counter[str] = collections.Counter()
    began = now()
    while now() < began + 3:
        reply = conn.read()
        replies[reply[:50] if isinstance(reply, Err) else "value"] += 1
        time.sleep(0.05)
    time.sleep(0 if os.environ.get("CONTROL") else 2)
    for _ in range(COUNT - replies.total()):
        reply = conn.read()
        replies[reply[:50] if isinstance(reply, Err) else "value"] += 1
    verdict(replies["value"] == COUNT, f"{dict(replies)} in {now() - began:.1f} s")
