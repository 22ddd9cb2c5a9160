"""DBSIZE is an exact count, or an error past 4 million keys or 4 s. Every command is answered within 4
s.

Trigger: one DBSIZE, in a healthy and idle cluster that holds 600,000 keys of 1,000 bytes (3 million of 200 do
the same).
Expected: the count, or an error, within 4 s. The script allows 5.
Got: it runs on far past 4 s, since each page of keys counts as a "large reply" that excuses lateness. Then
the router closes the connection for holding 512 MiB, though it has dropped every page and holds almost
nothing.
CONTROL=1 loads 6,000 such keys.
"""

import os
import time

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
TAGS, KEYS = 3 if os.environ.get("CONTROL") else 300, 2000

with Cluster(nodes=3, racks=3, ranges=2, memory="512MiB") as c:
    conn = c.conn(timeout=120)
    for tag in range(TAGS):
        words = [word for n in range(KEYS) for word in (b"{%04d}%s%04d" % (tag, b"x" * 990, n), b"")]
        until(lambda: conn("MSET", *words) == b"OK", 30, "loading")
    time.sleep(3)
    start = now()
    try:
        reply = conn("DBSIZE")
        is_answered = reply == TAGS * KEYS or isinstance(reply, Err)
    except OSError as error:
        reply, is_answered = error, False
    verdict(is_answered and now() - start < 5, f"after {now() - start:.1f} s DBSIZE gave {reply!r}")
