"""When a write fails, sending it again overwrites no later write of its connection.

Trigger: a tag is full. One pipeline sets a key, which gets TAGFULL, and then deletes that key and purges the
old records. Once there is room, the client sends the failed commands again, in order.
Expected: the purge runs at once, and in the end the key is gone, as the pipeline said.
Got: the delete ran ahead of the refused write, which then brought the key back.
CONTROL=1 does not fill the tag.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
key = lambda n: f"{{bank}}:record:{n:07}"

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", range_bytes="4MiB") as c:
    added = c.cli("user", "--users", c.dir / "users.toml", "add", "purger", "--delete-spans")
    c.send(["router1"], signal.SIGHUP)
    conn, count, end = c.conn(), 0, now() + 120
    until(lambda: conn("AUTH", "purger", added.stdout.split()[-1]) == b"OK", 20, "the new user")
    while not os.environ.get("CONTROL") and not str(
        conn("MSET", *[word for n in range(count, count + 200) for word in (key(n), b"x" * 1000)])
    ).startswith("TAGFULL"):
        count += 200
        time.sleep(0.02)
        assert now() < end, "the tag never filled"
    commands = [("SET", "{bank}:hold", 1), ("DEL", "{bank}:hold")]
    replies = conn.pipe(commands)
    assert conn("DELRANGE", key(0), key(count + 1)) == b"OK"
    until(lambda: conn("SET", "{bank}:probe", 1) == b"OK", 60, "room in the tag")
    for command, reply in zip(commands, replies, strict=True):
        if isinstance(reply, Err):
            assert not isinstance(conn(*command), Err)
    left = conn("GET", "{bank}:hold")
    verdict(left is None, f"the pipeline got {[str(it)[:8] for it in replies]}, and the key ends as {left!r}")
