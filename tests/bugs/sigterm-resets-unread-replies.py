"""Promise: on SIGTERM a router answers what it has read, and gives no stock client cause to resend a write that succeeded.

A client sends a debit, and is busy for 1.5 s before it reads the reply. The router is restarted meanwhile. It closes the socket
after 1 s, though a stop may take 5. So the client's next commands meet a reset. The client here does what ioredis 6.2 was seen
to do: a failed write ends the connection unread, and the commands without a reply are sent again.

CONTROL=1 is busy for 0.5 s.
"""

import os
import signal
import time

from kit import Cluster, enc, isolate, until, verdict

isolate()
KEY = "{alice}:balance"
DEBIT, LATER = ("DECRBY", KEY, 30), [("GET", "a"), ("GET", "b")]


def serves(c: Cluster) -> bool:
    try:
        return isinstance(c.conn()("GET", KEY), bytes)
    except OSError:
        return False


with Cluster(nodes=3, racks=3) as c:
    conn = c.conn()
    assert conn("CLIENT", "SETINFO", "LIB-NAME", "ioredis") == conn("SET", KEY, 1000) == b"OK"
    conn.socket.sendall(enc(*DEBIT))
    until(lambda: c.conn()("GET", KEY) == b"970", 10, "the debit")
    c.send(["router1"], signal.SIGTERM)
    time.sleep(0.5 if os.environ.get("CONTROL") else 1.5)
    unanswered = [DEBIT, *LATER]
    try:
        for command in LATER:
            conn.socket.sendall(enc(*command))
        while unanswered:
            conn.read()
            unanswered.pop(0)
    except OSError as error:
        print(f"{error!r}, with {len(unanswered)} commands to send again")
    until(lambda: not c.runs("router1"), 10, "the stop")
    time.sleep(0.1)
    c.start("router1")
    until(lambda: serves(c), 20, "the router")
    c.conn().pipe(unanswered)
    balance = int(c.conn()("GET", KEY))
    verdict(balance == 970, f"one debit of 30 from 1000 leaves {balance}")
