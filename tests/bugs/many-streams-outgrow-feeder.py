"""An XREAD of 64 streams gets 64 MiB however short the feeder's memory is. A read-only login can use up all of it.

Promise: no input stops a process. The feeder's own bounds are 32 MiB for a reply, and 256 KiB while 256 MiB of
replies wait, each with one entry more (apps/backup/src/feed/limits.rs). The same process writes the archive.
Trigger: the feed has one value of 1 MiB. A read-only user opens 30 connections, one after another. Each sends one XREAD
of 1.2 kB that names the stream 64 times, and does not fetch the reply.
Expected: the feeder stays near its bound. It may refuse the request, or answer for fewer streams.
Happens: each stream gets at least one entry, so each reply has 64 MiB. The feeder grows by about 2,000 MiB. A transaction
of 8 MiB would give 512 MiB for each connection, also to a consumer of 64 different prefixes that it changes.
CONTROL=1: the stream is named once.
"""

import os

from kit import Cluster, Conn, enc, isolate, verdict
from kit_clients_lab import add_user
from kit_gateway_lab import CONTROL, MIB, await_archive, begin_feed, peak_mib
from kit_outside_lab import FEED

isolate()
with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB") as c:
    login, streams = add_user(c, "guest", "--read-only"), 1 if CONTROL else 64
    feeder = begin_feed(c)
    assert c.conn()("SET", "statement", os.urandom(MIB)) == b"OK"
    await_archive(c)
    before, consumers = peak_mib(feeder.pid), [Conn(FEED, *login) for _ in range(30)]
    for conn in consumers:
        conn.socket.sendall(enc("XREAD", "STREAMS", *["feed:"] * streams, *[0] * streams))
        conn.socket.recv(1)
    if feeder.poll() is not None:
        verdict(False, "the feeder has ended")
    grown = peak_mib(feeder.pid) - before
    verdict(grown < 768, f"the feeder grew by {grown} MiB for {len(consumers)} requests")
