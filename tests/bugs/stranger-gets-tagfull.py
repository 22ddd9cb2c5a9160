"""A write across tags gets TAGFULL for a tag that it does not name, which another connection writes.

Promise: Only a tag above four times `range_bytes` refuses writes with TAGFULL. A command is held up or refused only
for the ranges that it needs, and contention only delays it.
Trigger: {z} is full. Some connections keep sending MSET {a}k {b}k {c}k {z}k, which is rightly refused. Others send
MSET {a}k {b}k {c}k {d}k.
Expected: the second kind always succeeds.
Happens: many get TAGFULL. The router joins commands that share a key, and gives all the first one's home. When it takes
them apart again, each keeps that home, even if it names no key there.
CONTROL=1: the refused writes share no key with the others.
"""

import collections
import os
import time

from kit import Err, isolate, until, verdict
from kit_transactions_lab import Crowd, divided, mset

isolate()

with divided("{m", range_bytes="1MiB") as c:
    conn, count = c.conn(), iter(range(10**6))
    fill = lambda: str(conn("SET", f"{{z}}old:{next(count) % 100}", os.urandom(50_000))).startswith("TAGFULL")
    until(lambda: any(fill() for _ in range(10)), 60, "{z} is full")

    shared = ["{e}k", "{f}k", "{g}k"] if os.environ.get("CONTROL") else ["{a}k", "{b}k", "{c}k"]
    crowd = Crowd()
    for _ in range(8):
        crowd.add("full", c.conn(), lambda: mset([*shared, "{z}k"]), 0.01)
    for _ in range(8):
        crowd.add("other", c.conn(), lambda: mset(["{a}k", "{b}k", "{c}k", "{d}k"]), 0.01)
    time.sleep(6)
    crowd.end()

    replies = [reply for name, _, _, reply in crowd.log if name == "other"]
    print(collections.Counter(reply[:100] for reply in replies))
    wrong = sum(isinstance(reply, Err) and reply.startswith("TAGFULL") for reply in replies)
    verdict(not wrong, f"{wrong} of {len(replies)} writes that name no full tag got TAGFULL")
