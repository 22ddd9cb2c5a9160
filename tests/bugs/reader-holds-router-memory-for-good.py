"""A read-only user keeps a router short of memory for as long as it likes, and others' writes of 100 kB are refused.

Promise: "a user who may only read cannot hold the memory by trickling" (journal/decisions/timers-of-clients.md). In the
manual, such a client is closed after 10 s. Values of up to 1 MiB are served, and light users go first.
Trigger: a read-only user opens a few hundred connections. Each queues ECHOs after MULTI until one is refused. From then
on each sends one line break every two seconds.
Expected: within 25 s the router closes them or drops their queues, and serves the others.
Happens: it closes a reader only for replies that wait. A queue counts toward its memory too, even one that is doomed,
and any byte resets the 10 s. On an idle cluster every SET of 100 kB, and GET of 200 kB, gets TRYAGAINLATER.
CONTROL=1: the connections send no line breaks.
"""

import contextlib
import time

from kit import Cluster, Conn, Err, isolate, now, verdict
from kit_clients_lab import CONTROL, MIB, add_user, buffered_mib

isolate()
DOCUMENT = b"d" * 100_000

with Cluster(nodes=3, racks=3, ranges=1) as c:
    assert c.conn()("SET", "statement", DOCUMENT * 2) == b"OK"
    login, holders, size = add_user(c, "guest", "--read-only", "--prefix", "guest:"), [], MIB - 100
    with contextlib.suppress(OSError):
        while size > 20_000 and len(holders) < 900:
            holders.append(Conn(c.routers[0], *login))
            holders[-1]("MULTI")
            if holders[-1]("ECHO", b"x" * size) != b"QUEUED":
                size //= 2
                continue
            while holders[-1]("ECHO", b"x" * size) == b"QUEUED":
                pass
    end = now() + 25
    while now() < end:
        for holder in [] if CONTROL else holders:
            with contextlib.suppress(OSError):
                holder.socket.sendall(b"\n")
        time.sleep(2)
    replies = [c.conn()("SET", "document", DOCUMENT), c.conn()("GET", "statement")]
    verdict(
        not any(isinstance(reply, Err) for reply in replies),
        f"after 25 s, {len(holders)} connections hold {buffered_mib(c.conn())} MiB; "
        f"another user's SET and GET got {[reply[:40] for reply in replies]}",
    )
