"""Promise: with clients cut off first, `standby promote --after` loses nothing.

60,000 small keys are set while the feeder is paused for a moment, which only makes sure that they share a beat on any
machine. The feeder reads only the first part of each node's page. The promotion exits 0, and the standby lacks the rest.

CONTROL=1 sets 10,000 keys.
"""

import datetime
import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_feed import make_standby

isolate()
COUNT = 10_000 if os.environ.get("CONTROL") else 60_000

with (
    Cluster(nodes=3, racks=3, feeders=1) as c,
    Cluster(nodes=3, racks=3, port=6500, base_port=7500) as standby,
):
    options, conn = make_standby(c, standby), c.conn()
    c.send(["feeder1"], signal.SIGSTOP)
    for first in range(0, COUNT, 1000):
        assert set(conn.pipe([("SET", f"key:{n}", 1) for n in range(first, first + 1000)])) == {b"OK"}
    c.send(["feeder1"], signal.SIGCONT)
    time.sleep(1)
    cut_off = datetime.datetime.now(datetime.UTC).strftime("%FT%TZ")
    standby.run("standby", "promote", *options, "--after", cut_off, "--allow=unfenced")
    found = len(standby.conn()("RANGE", "key:", "key;")) // 2
    verdict(
        found == COUNT, f"the promotion exits 0, and the standby has {found} of {COUNT} acknowledged keys"
    )
