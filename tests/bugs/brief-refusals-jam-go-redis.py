"""Brief refusals are not compressed, so a jammed pipeline of go-redis is no longer read to its end.

Promise: no error or delay of a running router makes go-redis resend a write that succeeded. If it reads nothing while its
connection holds 64 MiB, the rest of its pipeline gets TRYAGAINLATER (docs/use/clients.md).
Trigger: no fault, and a fast link. A pipeline has a debit, 90 GETs of 1 MiB, and COUNT (1.6 million) short GETs.
Expected: the client can write it all within 5 s, as before the refusals were made brief.
Happens: the router stops reading for good at 16 MiB of refusals, so the client's write times out, and it sends all again.
CONTROL=1: 800,000 short GETs.
"""

import os

from kit import Cluster, enc, isolate, now, verdict

isolate()
COUNT = 800_000 if os.environ.get("CONTROL") else int(os.environ.get("COUNT", 1_600_000))

with Cluster(nodes=3, racks=3, ranges=1) as c:
    onlooker = c.conn()
    assert onlooker.pipe([("SET", "large", b"s" * (1 << 20)), ("SET", "balance", 1000)]) == [b"OK"] * 2
    pipeline = (
        enc("decrby", "balance", 30)
        + enc("get", "large") * 90
        + enc("get", "key:0123456") * COUNT
        + enc("echo", "end")
    )
    for _ in range(
        4
    ):  # Version 9.24 at its defaults: 5 s to write, 5 s for all replies, and three more tries.
        conn = c.conn(timeout=5)
        conn("client", "setinfo", "LIB-NAME", "go-redis(,go1.26)")
        conn("client", "setinfo", "LIB-VER", "9.24.1")
        began, lines = now(), 0
        try:
            conn.socket.sendall(pipeline)
            print(f"written in {now() - began:.1f} s")
            conn.socket.shutdown(1)
            began = now()
            while data := conn.socket.recv(1 << 20):
                lines += data.count(b"\n")
            print(f"{lines} lines read in {now() - began:.1f} s")
            break
        except TimeoutError:
            print("timed out, after reading", lines, "lines")
        finally:
            conn.close()
    final = onlooker("GET", "balance")
    verdict(final == b"970", f"one debit of 30 took the balance from 1000 to {final!r}")
