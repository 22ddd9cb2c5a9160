"""After a promotion, a consumer's saved id silently skips the new cluster's first writes.

Promise: A consumer saves its last id and goes on from there. It gets each write once, or FEEDGONE. An id from
another cluster's feed is refused, since it would skip all before it.
Trigger: the standby's own feeder starts 15 s after the first cluster's. After a planned switch, the consumer
goes to that feeder with its saved id, and tries again each second while it gets an error.
Expected: the id stays refused, or the consumer gets every write since the promotion.
Happens: it is refused only until the new feed has counted as many beats. Then it is taken, and the writes up to
that beat are left out. Every cluster counts its beats from 1, and an id names no cluster.
CONTROL=1: the consumer starts the new feed from 0.
"""

import os
import time

from kit import Cluster, Conn, Err, isolate, verdict
from kit_feed import archive_all, feed_address, make_standby
from kit_reports_lab import date, read_through

isolate()

with Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source:
    time.sleep(15)
    with Cluster(nodes=3, racks=3, ranges=2, feeders=1, port=6500, base_port=7500) as standby:
        options = make_standby(source, standby)
        assert source.conn()("SET", "last", 1) == b"OK"
        saved = b"0" if os.environ.get("CONTROL") else read_through(source, b"last")[2]
        standby.cli("standby", "promote", *options, "--after", date(), "--allow=unfenced", check=True)

        client, reader = standby.conn(), Conn(feed_address(standby), standby.password)
        missing, errors = set(), set()
        for number in range(25):
            missing.add(key := b"payment:%d" % number)
            assert client("SET", key, 1) == b"OK"
            archive_all(standby)
            reply = reader("XREAD", "STREAMS", "feed:", saved)
            if isinstance(reply, Err):
                errors.add(reply.partition(",")[0])
            elif reply:
                saved = reply[0][1][-1][0]
                for _, fields in reply[0][1]:
                    missing -= set(fields)
        if isinstance(reply, Err):
            verdict(True, reply)
        verdict(
            not missing, f"the consumer is up to date, and never saw {len(missing)} of 25 writes; {errors}"
        )
