"""When writes fail, sending them again in order undoes no later write of their pipeline ("What fails with a write").

Trigger: a tag is full. One redis-py pipeline sets a key, writes 12,000 records of 1 kB, deletes the key, and writes one more
record. Every SET gets TAGFULL, in one unbroken run. Once there is room, the client sends the failed commands again, in order.
Expected: the DEL "names a key of one of the refused writes", and reaches the router long before the last of their replies
leaves, so it is refused too, and in the end the key is gone.
Got: the refusals renew the tag's bar but not the key's. So the DEL ran, and the resend brought the key back.
CONTROL=1 has 3 records in place of 12,000.
"""

import collections
import os
import signal
import time

import redis

from kit import Cluster, isolate, now, until, verdict

isolate()
RECORDS = 3 if os.environ.get("CONTROL") else int(os.environ.get("RECORDS", "12000"))
VALUE = b"x" * 1000

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", range_bytes="8MiB") as c:
    added = c.cli("user", "--users", c.dir / "users.toml", "add", "purger", "--delete-spans")
    c.send(["router1"], signal.SIGHUP)
    conn, count, end = c.conn(), 0, now() + 120
    until(lambda: conn("AUTH", "purger", added.stdout.split()[-1]) == b"OK", 20, "the new user")
    fill = lambda: conn("MSET", *[w for n in range(count, count + 200) for w in (f"{{bank}}:old:{n}", VALUE)])
    while not str(fill()).startswith("TAGFULL"):
        count += 200
        time.sleep(0.02)
        assert now() < end, "the tag never filled"
    commands: list[tuple[object, ...]] = [
        ("SET", "{bank}:hold", 1),
        *(("SET", f"{{bank}}:new:{n}", VALUE) for n in range(RECORDS)),
        ("DEL", "{bank}:hold"),
        ("SET", "{bank}:done", 1),
    ]
    host, _, port = c.routers[0].rpartition(":")
    pipeline = redis.Redis(host, int(port), password=c.password).pipeline(transaction=False)
    for command in commands:
        pipeline.execute_command(*command)
    replies = pipeline.execute(raise_on_error=False)
    assert conn("DELRANGE", "{bank}:old:", "{bank}:old;") == b"OK"
    until(lambda: conn("SET", "{bank}:probe", 1) == b"OK", 60, "room in the tag")
    failed = [it for it, reply in zip(commands, replies, strict=True) if isinstance(reply, redis.RedisError)]
    assert set(conn.pipe(failed)) <= {b"OK", 1}, "the resend failed"
    got = collections.Counter(
        f"{it[0]} {str(reply)[:22]}" for it, reply in zip(commands, replies, strict=True)
    )
    left = conn("GET", "{bank}:hold")
    verdict(left is None, f"the pipeline got {dict(got)}, and the key ends as {left!r}")
