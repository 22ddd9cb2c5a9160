"""A pipeline of DELs across tags does not take a round trip for each.

Trigger: 3,000 pipelined `DEL {index}:n item:n`, all on different keys, with no other write and no fault.
Expected: about as fast as the same keys in 6,000 DELs of one key.
Got: a round trip and a sync for each, since each DEL is held until the one before it has succeeded.
CONTROL=1 gives each DEL two tags of its own.
"""

import os

from kit import Cluster, isolate, now, until, verdict

isolate()
COUNT, INDEX = 3_000, "index" if os.environ.get("CONTROL") else "{index}"

with Cluster(nodes=3, racks=3, ranges=1) as c:
    conn = c.conn()
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    pairs, began = [(f"{INDEX}:{n}", f"item:{n}") for n in range(COUNT)], now()
    assert set(conn.pipe([("DEL", key) for pair in pairs for key in pair])) == {0}
    singly, began = now() - began, now()
    assert set(conn.pipe([("DEL", *pair) for pair in pairs])) == {0}
    took = now() - began
    verdict(took < 0.5 + 5 * singly, f"they took {took:.2f} s, and one key at a time {singly:.2f} s")
