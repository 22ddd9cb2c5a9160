"""A write that got UNKNOWN never lands after the connection's next acknowledged write to that tag.

Trigger: a range has no leader for about five seconds (two of its nodes are paused, and nothing is lost). One
connection pipelines a GET and a DELRANGE. The DELRANGE gets UNKNOWN. After reading that, the client SETs keys
in the span, the nodes go on, and every SET gets OK.
Expected: the keys that were acknowledged after the UNKNOWN are there.
Got: the router is still trying the DELRANGE, sends it after the SETs, and it deletes them.
CONTROL=1 sends the DELRANGE with no GET ahead of it, so that the router has given it up by the time of the
reply.
"""

import os
import signal
import time

from kit import Cluster, Conn, Err, enc, isolate, until, verdict

isolate()
CONTROL = bool(os.environ.get("CONTROL"))

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    password = c.cli(
        "user", "--users", c.dir / "users.toml", "add", "purger", "--delete-spans"
    ).stdout.split()[-1]
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    conn, lost = Conn(c.routers[0], "purger", password), []
    assert conn("DELRANGE", "a", "b") == b"OK"
    for round in range(4):
        keys = [f"day{round}:{n}" for n in range(8)]
        until(lambda: conn("SET", "other", round) == b"OK", 20, "the range serves")
        leader = c.ask("locate", "other")["leader"]
        paused = [leader, next(n for n in c.named(role="node") if n != leader)]
        c.send(paused, signal.SIGSTOP)
        if not CONTROL:
            conn.socket.sendall(enc("GET", "other"))
        time.sleep(0.5)
        conn.socket.sendall(enc("DELRANGE", f"day{round}:", f"day{round};"))
        if not CONTROL:
            conn.read()
        purged = conn.read()
        conn.socket.sendall(b"".join(enc("SET", key, "kept") for key in keys))
        time.sleep(0.1)
        c.send(paused, signal.SIGCONT)
        acknowledged = [key for key in keys if conn.read() == b"OK"]
        time.sleep(4)
        found = c.conn().pipe([("GET", key) for key in acknowledged])
        assert not any(isinstance(it, Err) for it in found), found
        gone = [key for key, value in zip(acknowledged, found) if value != b"kept"]
        print(
            f"DELRANGE: {purged!r}; then {len(acknowledged)} SETs got OK, and {len(gone)} of them are gone",
            flush=True,
        )
        lost += gone
    verdict(not lost, f"acknowledged writes that an earlier, already answered DELRANGE deleted: {lost}")
