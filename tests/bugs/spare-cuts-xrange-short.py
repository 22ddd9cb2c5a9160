"""An XRANGE up to an archived id silently lacks its last beat on a spare feeder.

Promise: ids are the same on every feeder, each write appears once, and records that cannot be given get an error
(docs/operate/feed.md).
Trigger: two feeders serve one archive, as behind a load balancer. A job learns the newest mark from one, and at once asks the
other for `XRANGE feed: (PREVIOUS MARK`. There is no fault.
Expected: the records up to that mark, or an error.
Happens: an empty list. A feeder looks for newer beats only if the range's start lies beyond what it knows, and not if its end does.
CONTROL=1: the job waits 0.3 s before it asks.
"""

import os
import time

from kit import Cluster, Conn, isolate, until, verdict
from kit_outside_lab import admit_feeder, start_feeder

isolate()
PAYMENTS = 8

with Cluster(nodes=3, racks=3) as c:
    for number in (1, 2):
        admit_feeder(c, number)
        start_feeder(c, c.scratch / "archive", number)
    client, spare, writer = c.conn(), Conn("127.0.0.1:6601", c.password), Conn("127.0.0.1:6602", c.password)
    until(
        lambda: client("INCR", "begun") and "op1" in str(spare("XRANGE", "feed:", "-", "+")), 30, "the feed"
    )
    last, seen = writer("XREAD", "STREAMS", "feed:", "+")[0][1][-1][0], 0
    for number in range(PAYMENTS):
        assert client("SET", f"paid:{number}", 30) == b"OK"
        archived = False
        while not archived:
            entries = writer("XREAD", "BLOCK", 20_000, "STREAMS", "feed:paid", last)[0][1]
            archived, mark = "op1" in str(entries), entries[-1][0]
            time.sleep(0.3 if os.environ.get("CONTROL") else 0)
            listed = spare("XRANGE", "feed:paid", b"(" + last, mark)
            assert isinstance(listed, list), listed
            last, seen = mark, seen + str(listed).count("op1")
    verdict(seen == PAYMENTS, f"ranges that cover all {PAYMENTS} payments gave {seen}, and no error")
