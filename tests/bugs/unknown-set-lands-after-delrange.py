"""A write that got UNKNOWN never lands after the connection's next acknowledged write to that tag.

Trigger: a range has no leader for about five seconds (two of its nodes are paused). One connection pipelines
a SCAN and eight SETs, which get UNKNOWN. After reading that, it deletes their span with DELRANGE, the nodes
go on, and that gets OK.
Expected: none of the keys exists.
Got: the router is still trying the SETs, and some land after the DELRANGE.
CONTROL=1 leaves out the SCAN, so that the router has given the SETs up by the time of their replies.
"""

import os
import signal
import time

from kit import Cluster, Conn, enc, isolate, until, verdict

isolate()
CONTROL = bool(os.environ.get("CONTROL"))

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    password = c.cli(
        "user", "--users", c.dir / "users.toml", "add", "purger", "--delete-spans"
    ).stdout.split()[-1]
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    conn, revived = Conn(c.routers[0], "purger", password), 0
    for round in range(4):
        keys = [f"day{round}:{n}" for n in range(8)]
        until(lambda: conn("SET", "other", round) == b"OK", 20, "the range serves")
        leader = c.ask("locate", "other")["leader"]
        paused = [leader, next(n for n in c.named(role="node") if n != leader)]
        c.send(paused, signal.SIGSTOP)
        conn.socket.sendall(enc("PING") if CONTROL else enc("SCAN", 0))
        time.sleep(0.5)
        conn.socket.sendall(b"".join(enc("SET", key, "old") for key in keys))
        conn.read()
        written = {str(conn.read()).split()[0] for _ in keys}
        conn.socket.sendall(enc("DELRANGE", f"day{round}:", f"day{round};"))
        time.sleep(0.1)
        c.send(paused, signal.SIGCONT)
        purged = conn.read()
        time.sleep(4)
        left = c.conn()("EXISTS", *keys)
        print(
            f"the SETs got {written}, then DELRANGE got {purged!r}, and {left} of the keys exist", flush=True
        )
        revived += left if purged == b"OK" else 0
    verdict(not revived, f"{revived} earlier writes landed after an acknowledged DELRANGE")
