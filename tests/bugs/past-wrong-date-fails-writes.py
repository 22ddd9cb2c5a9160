"""After a router has run with a date ahead, a healthy cluster answers many plain writes with UNKNOWN.

Promise: no date is trusted, and a cluster without faults serves its writes.
Trigger: router1 is started a few times with its date a day ahead, until its threads have written to a range
under 256 sessions (here 16 starts of 16 threads; 64 starts of 4 would do, as would fewer beside more routers). Its
date is put right, and it restarts. Clients then write through both routers, one command on each connection at a time.
With MANY=1: no date is wrong. Twenty routers of 16 threads run, so that over 256 threads write to one range.
Expected: every write succeeds.
Happens: the range keeps the ended sessions, whose numbers are highest, and drops each live one as soon as it has
written. That raises the floor over other threads' numbers, whose writes get UNKNOWN, until the date catches up.
CONTROL=1: the same starts with the right date. With MANY=1, 8 threads each.
"""

import collections
import os
import random
import signal
import struct
import time

from kit import Cluster, Conn, Err, enc, isolate, now, verdict
from kit_faults import shifted_date
from kit_operators import patiently

isolate()
MANY, CONTROL = bool(os.environ.get("MANY")), bool(os.environ.get("CONTROL"))

with Cluster(nodes=3, racks=3, ranges=1, routers=20 if MANY else 2, dead_after="10m") as c:

    def restart(router: int, threads: int, **options: object) -> list[Conn]:
        name = f"router{router + 1}"
        c.stop([name], signal.SIGTERM)
        argv = c.processes[name]["argv"]
        if "--threads" in argv:
            del argv[argv.index("--threads") : argv.index("--threads") + 2]
        c.start(name, "--threads", threads, **options)
        reply = patiently(c, 15, "SET", "ready", 1, router=router)
        assert reply == b"OK", (reply, (c.scratch / f"{name}.stderr").read_text())
        return [c.conn(router) for _ in range(2 * threads)]

    if MANY:
        conns = [conn for router in range(20) for conn in restart(router, 8 if CONTROL else 16)]
    else:
        offset = c.scratch / "offset"
        offset.write_bytes(struct.pack("q", 0 if CONTROL else 86_400))
        for _ in range(16):
            for conn in restart(0, 16, env=shifted_date(offset)):
                conn("SET", "early", 1)
                conn.close()
        conns = restart(0, 4) + restart(1, 4)
    time.sleep(3)
    replies: collections.Counter[str] = collections.Counter()
    for period in range(3):
        replies.clear()
        end = now() + 5
        while now() < end:
            random.shuffle(conns)
            for conn in conns:
                conn.socket.sendall(enc("INCR", "n"))
            for reply in [conn.read() for conn in conns]:
                replies[reply.split()[0] if isinstance(reply, Err) else "ok"] += 1
        print(f"period {period}:", dict(replies))
    verdict(set(replies) == {"ok"}, f"replies in the last 5 s of a healthy cluster: {dict(replies)}")
