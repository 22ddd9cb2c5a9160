"""Consumers that catch up together each take 32 MiB of the feeder's memory, with no bound but their number.

Promise: no input stops a process. The feeder's own bound is that replies are small while 256 MiB of them wait
(apps/backup/src/feed/limits.rs). The same process writes the archive.
Trigger: the feeder is paused while 40 MB are written, so that one beat has them. Then 80 consumers send XREAD together,
without COUNT, as redis-py's xread does by default. They are slower to fetch the replies than the feeder is to make them.
Expected: the feeder stays near its bound. It may give short replies, or make consumers wait.
Happens: a reply's room is chosen when its search begins, and is counted only when it is sent. So all get 32 MiB. The
feeder grows by about 3,200 MiB. At that rate its 1,024 consumers would take over 32 GiB.
CONTROL=1: each consumer asks when the reply to the one before has begun, or after half a second.
"""

import os
import select
import signal
import time

from kit import Cluster, enc, isolate, verdict
from kit_gateway_lab import CONTROL, await_archive, begin_feed, consumer, peak_mib

isolate()
with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB") as c:
    feeder, writer = begin_feed(c), c.conn()
    feeder.send_signal(signal.SIGSTOP)
    for lot in range(40):
        assert set(writer.pipe([("SET", f"record:{lot}:{at}", os.urandom(1000)) for at in range(1000)])) == {
            b"OK"
        }
    feeder.send_signal(signal.SIGCONT)
    await_archive(c)
    before, consumers = peak_mib(feeder.pid), [consumer(c) for _ in range(80)]
    for conn in consumers:
        conn.socket.sendall(enc("XREAD", "BLOCK", 2000, "STREAMS", "feed:", 0))
        if CONTROL:
            select.select([conn.socket], [], [], 0.5)
    time.sleep(6)
    if feeder.poll() is not None:
        verdict(False, "the feeder has ended")
    grown = peak_mib(feeder.pid) - before
    verdict(grown < 1024, f"the feeder grew by {grown} MiB for {len(consumers)} consumers")
