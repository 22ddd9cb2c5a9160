"""Behind TAGFULL, other tags go on, and the full tag's reads still work.

Trigger: one tag is full. A connection streams commands and reads replies as they come. One in a hundred is a SET
for the full tag. The rest are SETs for other tags, and a few GETs and DELs of the full one.
Expected: only the full tag's writes fail.
Got: after a second every command gets TRYAGAIN, to the end of the stream.
CONTROL=1 does not fill the tag.
"""

import collections
import os
import time

from kit import Cluster, Err, enc, isolate, now, verdict

isolate()
COUNT = 600_000
key = lambda n: f"{{bank}}:record:{n:07}"
kind = lambda n: {0: "full SET", 30: "full GET", 60: "full DEL"}.get(n % 100, "other SET")

with Cluster(nodes=3, racks=3, ranges=4, dead_after="10m", range_bytes="4MiB") as c:
    conn, count, end = c.conn(), 0, now() + 120
    while not os.environ.get("CONTROL") and not str(
        conn("MSET", *[word for n in range(count, count + 200) for word in (key(n), b"x" * 1000)])
    ).startswith("TAGFULL"):
        count += 200
        time.sleep(0.02)
        assert now() < end, "the tag never filled"
    commands = lambda n: {
        "full SET": ("SET", f"{{bank}}:new:{n}", 1),
        "full GET": ("GET", "{bank}:balance"),
        "full DEL": ("DEL", f"{{bank}}:old:{n}"),
        "other SET": ("SET", f"key:{n % 5000}", n),
    }[kind(n)]
    requests, began = b"".join(enc(*commands(n)) for n in range(COUNT)), now()
    conn.stream(requests)
    replies = [conn.read() for _ in range(COUNT)]
    counts = collections.Counter(
        f"{kind(n)} {it.split()[0] if isinstance(it, Err) else 'ran'}" for n, it in enumerate(replies)
    )
    last = max(n for n, it in enumerate(replies) if not isinstance(it, Err))
    verdict(
        counts["other SET ran"] > 0.9 * COUNT and now() - began < 40,
        f"{dict(counts)} in {now() - began:.1f} s; the last that ran was number {last} of {COUNT}",
    )
