"""Promise: each write that changes a key appears once in the feed.

A pipeline sets one key twenty times, and each SET gets OK. The router has --log-writes. It answers a SET that the next one
replaces by itself, although the feed is on, so the feed lacks those writes.

VIA=watch shows the same on a router with no options: the SETs wait behind a WATCH, and so miss the fast path too.
CONTROL=1 leaves out --log-writes, or the WATCH.
"""

import os
import signal

from kit import Cluster, Conn, isolate, until, verdict
from kit_feed import archive_all, feed_address

isolate()
CONTROL, VIA = bool(os.environ.get("CONTROL")), os.environ.get("VIA", "log")
KEY = "{payment-17}:status"


def serves(c: Cluster) -> bool:
    try:
        return c.conn()("GET", KEY) is None
    except OSError:
        return False


with Cluster(nodes=3, racks=3, feeders=1) as c:
    archive_all(c)
    if VIA == "log":
        c.stop(["router1"], signal.SIGTERM)
        c.start("router1", *([] if CONTROL else ["--log-writes"]))
        until(lambda: serves(c), 20, "the router")
    values = [b"step %d" % step for step in range(20)]
    before = [("WATCH", "other"), ("UNWATCH",)] if VIA == "watch" and not CONTROL else []
    replies = c.conn().pipe([*before, *(("SET", KEY, value) for value in values)])
    assert set(replies) == {b"OK"}, replies
    archive_all(c)
    entries = Conn(feed_address(c), c.password)("XRANGE", f"feed:{KEY}", "-", "+")
    fed = [word for _, fields in entries for word in fields if word in values]
    verdict(fed == values, f"the feed has {len(fed)} of {len(values)} acknowledged SETs")
