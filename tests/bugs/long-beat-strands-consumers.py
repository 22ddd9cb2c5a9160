"""After a feeder's outage, a redis-py consumer of a quiet stream never gets past the long beat.

Promise: clients read the archive with `XREAD`, and go on from their last id (docs/operate/feed.md). A stock client
works unchanged (docs/use/commands.md). In Redis, `BLOCK 2000` is answered within about 2 s.
Trigger: the feeder is down while 25 million keys are changed, which takes some 25 s, so one beat has them all. The
archive is in S3, and a piece takes 100 ms to fetch. One consumer, with redis-py at its defaults, follows one account
with the manual's `XREAD COUNT 100 BLOCK 2000`.
Expected: it gets the account's next record, as it does in the control.
Happens: `XREAD` gives no reply before it has searched the whole beat. That takes over redis-py's 5 s, so the client
closes its connection and asks again, and each new search begins at the beat's start. It never moves on.
FOLDER=1 CHANGES=90000000 shows the same with a folder, in three minutes.
CONTROL=1: the feeder runs during the same writes, and the consumer begins from the same id afterwards.
"""

import contextlib
import os
import socket
import threading
import time
from typing import Any

import redis

from kit import Cluster, Conn, enc, isolate, now, until, verdict
from kit_outside_lab import ARCHIVE, FEED, admit_feeder, start_feeder, start_relay, start_store

isolate()

CHANGES, PATIENCE = int(os.environ.get("CHANGES", 25_000_000)), int(os.environ.get("PATIENCE", 60))


def slowly(data: bytes, store: socket.socket) -> None:
    if data.startswith(b"GET /bucket/feed/pieces/"):
        time.sleep(0.1)
    store.sendall(data)


with Cluster(nodes=3, racks=3, ranges=2) as c:
    start_store(c)
    start_relay(slowly)
    admit_feeder(c)
    archive = c.scratch / "archive" if os.environ.get("FOLDER") else ARCHIVE
    feeder, client = start_feeder(c, archive), c.conn()

    def newest() -> bytes | None:
        reply = Conn(FEED, c.password)("XREAD", "STREAMS", "feed:none", "+")
        return reply[0][1][0][0] if isinstance(reply, list) else None

    until(newest, 30, "the first beat")
    saved = newest()
    if not os.environ.get("CONTROL"):
        feeder.terminate()
        feeder.wait()
    command = enc("MSET", *(word for number in range(2000) for word in (f"{{bank}}{number}", 1)))
    for _ in range(CHANGES // 20_000):
        client.socket.sendall(command * 10)
        assert all(client.read() == b"OK" for _ in range(10))
    assert client("SET", "{alice}:balance", 70) == b"OK"
    if not os.environ.get("CONTROL"):
        start_feeder(c, archive)
    until(lambda: newest() != saved, 60, "the next beat")

    def follow() -> None:
        host, _, port = FEED.rpartition(":")
        feed: Any = redis.Redis(host, int(port), password=c.password)
        last = saved
        while not served.is_set():
            with contextlib.suppress(redis.RedisError):
                reply = feed.xread({"feed:{alice}": last}, count=100, block=2000)
                for last, fields in reply[0][1] if reply else []:  # noqa: B007
                    if b"op1" in fields:
                        served.set()

    began, served = now(), threading.Event()
    threading.Thread(target=follow, daemon=True).start()
    served.wait(PATIENCE)
    took = now() - began
    verdict(
        served.is_set(),
        f"the consumer {'got' if served.is_set() else 'still lacks'} its record after {took:.0f} s",
    )
