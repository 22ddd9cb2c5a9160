"""When a command fails, commands for other tags go on (docs/use/commands.md), and only ranges that lack a majority stop.

Trigger: one range has no majority. A pipeline has one GET for it, and then 50,000 SETs for sound ranges.
Expected: the GET gets TRYAGAIN, and every SET OK.
Got: all but the first 4,000 or so get "TRYAGAIN the cluster is overloaded", in an idle cluster.
CONTROL=1 leaves out the GET. LARGE=1 has 20 SETs of 500 kB in place of the 50,000.
"""

import collections
import os
import time

from kit import Cluster, enc, isolate, now, until, verdict

isolate()
COUNT, VALUE = (20, b"v" * 500_000) if os.environ.get("LARGE") else (50_000, b"v")

with Cluster(nodes=6, racks=3, ranges=16, dead_after="10m") as c:
    voters = {prefix: set(c.ask("locate", prefix)["voters"]) for prefix in (f"key:{n:x}8" for n in range(16))}
    down = "key:08"
    killed = sorted(voters[down])[:2]
    sound = [prefix for prefix, names in voters.items() if len(names & set(killed)) < 2]
    c.stop(killed)
    conn = c.conn()
    until(lambda: all(conn("SET", prefix, 1) == b"OK" for prefix in sound), 30, "the other ranges serve")
    time.sleep(2)
    first = b"" if os.environ.get("CONTROL") else enc("GET", down)
    requests = first + b"".join(enc("SET", f"{sound[n % len(sound)]}{n}", VALUE) for n in range(COUNT))
    began = now()
    conn.stream(requests)
    if first:
        assert conn.read().startswith("TRYAGAIN")
    replies = collections.Counter(str(conn.read())[:40] for _ in range(COUNT))
    verdict(replies["b'OK'"] == COUNT, f"the SETs got {dict(replies)} in {now() - began:.1f} s")
