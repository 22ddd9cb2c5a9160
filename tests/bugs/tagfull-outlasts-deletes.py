"""A tag gets TAGFULL above four times range_bytes. docs/use/ledgers.md: "Deleting old records makes room too."

Trigger: a tag is filled until it gets TAGFULL (range_bytes is 32 MiB). A client deletes one record, and 2.4 s
later the oldest 40% of them. So the second delete comes while the leader is measuring the tag because of the
first. With the default range_bytes that measuring takes about 20 s.
Expected: the tag, which is now far below the limit, takes writes again.
Got: TAGFULL, until something else in the range is written or deleted.
CONTROL=1 waits 15 s between the two deletes.
"""

import os
import signal
import time

from kit import Cluster, Conn, isolate, now, verdict

isolate()
key = lambda n: f"{{bank}}:record:{n:07}"

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", range_bytes="32MiB") as c:
    password = c.cli(
        "user", "--users", c.dir / "users.toml", "add", "purger", "--delete-spans"
    ).stdout.split()[-1]
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    conn, count, end = Conn(c.routers[0], "purger", password), 0, now() + 90
    while not str(
        conn("MSET", *[word for n in range(count, count + 200) for word in (key(n), b"x" * 1000)])
    ).startswith("TAGFULL"):
        count += 200
        time.sleep(0.01 if count < 120_000 else 0.1)  # Slowly at the end, so as not to overshoot by much.
        assert now() < end, "the tag never filled"
    time.sleep(10)
    assert count * 0.6 * 1100 < 4 * 32 << 20, "it overshot too far"
    assert conn("DEL", key(0)) == 1
    time.sleep(15 if os.environ.get("CONTROL") else 2.4)
    assert conn("DELRANGE", key(0), key(count * 4 // 10)) == b"OK"
    start = now()
    while (reply := conn("SET", "{bank}:balance", 1)) != b"OK" and now() - start < 40:
        time.sleep(0.5)
    verdict(
        reply == b"OK",
        f"{now() - start:.0f} s after the tag was cut to about {count * 0.6 * 1020 / 2**20:.0f} MiB, of 128 allowed, SET gave {reply!r}",
    )
