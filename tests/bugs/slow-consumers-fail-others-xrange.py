"""Beside a few slow consumers, another's XRANGE of 1 MB gets "ERR the reply would be too large".

Promise: XRANGE is refused if its reply would pass 32 MiB, and ERR means that the request must change.
Trigger: sixteen consumers that are 40 MB behind have yet to fetch their replies. Another sends XRANGE ... COUNT 1000.
Expected: its 1,000 entries, or an error that says to try again.
Happens: while 256 MiB of replies wait, the limit is 256 KiB. It gets ERR, and is told to use a COUNT of at most 244.
CONTROL=1: two slow consumers.
"""

import os

from kit import Cluster, Err, enc, isolate, verdict
from kit_gateway_lab import CONTROL, await_archive, begin_feed, consumer

isolate()
with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB") as c:
    begin_feed(c)
    for lot in range(40):
        assert set(
            c.conn().pipe([("SET", f"record:{lot}:{at}", os.urandom(1000)) for at in range(1000)])
        ) == {b"OK"}
    await_archive(c)
    slow = [consumer(c) for _ in range(2 if CONTROL else 16)]
    for conn in slow:
        conn.socket.sendall(enc("XREAD", "STREAMS", "feed:", 0))
        conn.socket.recv(1)
    reply = consumer(c)("XRANGE", "feed:", "-", "+", "COUNT", 1000)
    told = reply if isinstance(reply, Err) else f"{len(reply)} entries"
    verdict(not told.startswith("ERR"), f"an XRANGE of 1 MB got {told}")
