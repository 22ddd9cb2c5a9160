"""A stop refuses every command of a connection that has a forgotten WATCH, for nine seconds, although another router serves.

Promise: routers can be stopped one at a time with no failed request, since clients reconnect to another.
Trigger: a client that is not taken for redis-py or go-redis once sent WATCH and GET, and returned early with no UNWATCH. It has
only sent plain commands since. Its router gets SIGTERM.
Expected: the connection closes after a reply, and the client goes on at the other router.
Happens: it stays open for 10 s, and from the second second on each command gets TRYAGAINLATER.
CONTROL=1: the client had sent UNWATCH.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, now, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, routers=2) as c:
    conn = c.conn()
    conn.pipe([("CLIENT", "SETINFO", "LIB-NAME", "ioredis"), ("WATCH", "stock"), ("GET", "stock")])
    assert conn("UNWATCH" if os.environ.get("CONTROL") else "PING") and conn("INCR", "visits") == 1
    c.send(["router1"], signal.SIGTERM)
    began, replies = now(), list[object]()
    try:
        while True:
            replies += [conn("INCR", "visits"), conn("GET", "visits")]
            time.sleep(0.01)
    except ConnectionError:
        took, refused = now() - began, sum(isinstance(it, Err) for it in replies)
    assert isinstance(c.conn(1)("INCR", "visits"), int)
    verdict(
        not refused, f"{refused} of {len(replies)} commands were refused in the {took:.1f} s until it closed"
    )
