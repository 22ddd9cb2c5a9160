"""A router's clean stop holds a reply back past go-redis's timeout, so its pipeline is resent and debits twice.

Promise: no delay of a running router makes a listed client resend a write that succeeded, and on SIGTERM a router finishes
pipelines of go-redis.
Trigger: a pipeline of 250 kB leaves its client in one write, and a slow link delivers it in 2.5 s, in ordinary
packets. The router gets SIGTERM meanwhile. The client does what go-redis does: 5 s for all replies, and then a resend.
Expected: all replies come in time, as they do without the stop.
Happens: the router keeps the last byte back for 3.25 s after the last input, but the client's time began with the first.
CONTROL=1: the same delay, and no stop.
"""

import os
import signal
import time

from kit import Cluster, enc, isolate, now, verdict

isolate()
KEY, TIMEOUT, DELAY, PACKET = "{alice}:balance", 5, 2.5, 1448
PIPELINE = [("DECRBY", KEY, 30), *[("SET", f"{{alice}}:record:{n}", n) for n in range(5000)]]

with Cluster(nodes=3, racks=3, routers=2) as c:
    conn, other = c.conn(0), c.conn(1)
    conn.pipe(
        [("client", "setinfo", "LIB-NAME", "go-redis(,go1.25)"), ("client", "setinfo", "LIB-VER", "9.22.0")]
    )
    assert conn("SET", KEY, 1000) == b"OK"
    data, began = b"".join(enc(*words) for words in PIPELINE), now()
    for start in range(0, len(data), PACKET):
        time.sleep(max(0, began + DELAY * start / len(data) - now()))
        conn.socket.sendall(data[start : start + PACKET])
        if start == 10 * PACKET and not os.environ.get("CONTROL"):
            c.send(["router1"], signal.SIGTERM)
    try:
        for _ in PIPELINE:
            conn.socket.settimeout(max(0.001, began + TIMEOUT - now()))
            conn.read()
    except OSError as error:
        print(f"{error!r}, so the pipeline goes to the other router")
        other.pipe(PIPELINE)
    took, balance = now() - began, int(other("GET", KEY))
    verdict(balance == 970, f"after {took:.2f} s, one debit of 30 from 1000 leaves {balance}")
