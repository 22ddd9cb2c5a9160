"""A watched EXEC that fails for overload swallows the refusals behind it, so refused writes seem to get OK.

Promise: every command is answered, and replies keep their order. An acknowledged write is saved.
Trigger: a connection sends a watched EXEC, which queues for a crowded node, and then five SETs without waiting, as
clients that share a connection do. The router gives up on the EXEC, and refuses the SETs, in the same turn. Overload
on slow nodes does that in some runs, with no staging. To make it certain, the nodes pause here for a tenth of a second
under a burst, and the router then pauses for 3 s.
Expected: the EXEC and each SET have a reply of their own, and a SET that gets OK is stored.
Happens: a run of refusals is kept as a count in the entry before it, which is the EXEC's. That entry's reply is then
replaced by one EXECABORT. The five SETs never get a reply. The connection stays open, and each later reply comes five
places early: the SETs get the OK of later writes.
CONTROL=1: the transaction watches nothing.
"""

import signal
import time

from kit import Cluster, Conn, enc, isolate, now, until, verdict
from kit_clients_lab import CONTROL

isolate()
ROUNDS, SETS = 3 if CONTROL else 10, 5


def serves(c: Cluster) -> bool:
    try:
        return bool(c.conn()("SET", "probe", 1) == b"OK")
    except OSError:
        return False


def until_pong(conn: Conn) -> list[object]:
    return list(iter(conn.read, b"PONG"))


with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    argv, nodes = c.processes["router1"]["argv"], c.named(role="node")
    at = argv.index("--threads") if "--threads" in argv else len(argv)
    argv[at : at + 2] = ["--threads", "1"]
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1")
    burst = b"".join(enc("SET", f"burst:{number}", 1) for number in range(250))
    for round_ in range(ROUNDS):
        until(lambda: serves(c), 30, "the router serves")
        crowd, client = [c.conn() for _ in range(30)], c.conn()
        assert CONTROL or client("WATCH", "limit") == b"OK"
        c.send(nodes, signal.SIGSTOP)
        for conn in crowd:
            conn.socket.sendall(burst)
        time.sleep(0.08)
        client.socket.sendall(enc("MULTI") + enc("SET", "limit", 1) + enc("EXEC"))
        sent = now()
        assert [client.read(), client.read()] == [b"OK", b"QUEUED"]
        time.sleep(0.02)
        c.send(["router1"], signal.SIGSTOP)
        c.send(nodes, signal.SIGCONT)
        time.sleep(0.1)
        payments = [f"payment:{round_}:{number}" for number in range(SETS)]
        client.socket.sendall(b"".join(enc("SET", key, "paid") for key in payments))
        time.sleep(max(0, sent + 3 - now()))
        c.send(["router1"], signal.SIGCONT)
        time.sleep(3)
        client.socket.sendall(enc("SET", "other", 1) * SETS + enc("PING"))
        of_exec, *replies = until_pong(client)
        print(f"EXEC: {str(of_exec)[:90]}; {2 * SETS} SETs got {len(replies)} replies")
        lost = [
            key for key, reply in zip(payments, replies) if reply == b"OK" and not c.conn()("EXISTS", key)
        ]
        if lost or len(replies) != 2 * SETS:
            verdict(
                False,
                f"{2 * SETS - len(replies)} replies are missing, and {len(lost)} SETs got OK but are not stored",
            )
    verdict(True, "every command had its own reply")
