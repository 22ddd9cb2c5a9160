"""A standby's ONCE ids run out while it waits to be promoted, so a resent payment is made twice.

Promise: after a promotion, clients send their last writes again under their ONCE ids, and each applies once.
Restored keys keep their ids "for a whole new period from when the keys are served again".
Trigger: both clusters have a keep_once of 10 s. The first is lost just after a payment, and the standby is promoted
35 s later. No cluster serves meanwhile, so the client cannot resend sooner. (At the default of 72 hours, that is a
loss on Friday and a promotion on Tuesday.)
Expected: the resent payment gets its first reply, as it does from the first cluster if that returns instead.
Happens: the standby has expired the id by its own running time, although its keys were closed and the feed stood still.
CONTROL=1: it is promoted at once.
"""

import os
import time

from kit import Cluster, isolate, verdict
from kit_feed import archive_all, make_standby
from kit_operators import patiently

isolate()

PAY = ("ONCE", "pay-1", "ADJUST", "alice", -30, "MIN", 0)
with (
    Cluster(nodes=3, racks=3, ranges=2, memory="128MiB", keep_once="10s", feeders=1) as source,
    Cluster(
        nodes=3, racks=3, ranges=2, memory="128MiB", keep_once="10s", port=6500, base_port=7500
    ) as standby,
):
    options = make_standby(source, standby)
    standby.spawn([standby.bin / "countersign", "standby", "follow", *options])
    assert source.conn()("SET", "alice", 100) == b"OK" and source.conn()(*PAY) == 70
    archive_all(source)
    source.stop(list(source.processes))
    time.sleep(0 if os.environ.get("CONTROL") else 35)
    standby.run("standby", "promote", *options)
    reply = patiently(standby, 10, *PAY)
    for name in source.processes:
        source.start(name)
    verdict(reply == 70, f"the standby answers {reply}, and the first cluster {patiently(source, 20, *PAY)}")
