"""After SIGHUP a changed user must log in again. Every command is answered.

Trigger: a client writes a whole pipeline before it reads, as redis-py does: 25,000 pairs of INCR and GET,
whose replies come to 50 MB, which is within a connection's 64 MiB. Part of the way through, its user gets a
new password and the router gets SIGHUP.
Expected: a reply to every command, NOAUTH for the later ones. What happens: without a login a connection is
read only while it holds under 16 KiB, so the router stops reading, and the client stays blocked in its write.
After 60 s the router closes it, and the replies are lost.
CONTROL=1 adds another user instead.
"""

import os
import signal
import threading
import time

from kit import Cluster, enc, isolate, now, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2, routers=2) as c:
    other, conn, key = c.conn(1), c.conn(0, timeout=100), "{a}" + "k" * 4000
    other("SET", key, "v" * 2000)
    change = ("add", "another") if os.environ.get("CONTROL") else ("password", "default")
    assert c.cli("user", "--users", c.dir / "users.toml", *change).returncode == 0
    pairs, replies, ending = 25_000, [], "no error"

    def reload() -> None:
        while int(other("GET", "{a}count") or 0) < 8_000:
            time.sleep(0.01)
        c.send(["router1"], signal.SIGHUP)

    threading.Thread(target=reload, daemon=True).start()
    start = now()
    try:
        conn.socket.sendall((enc("INCR", "{a}count") + enc("GET", key)) * pairs)
    except OSError as error:
        ending = repr(error)
    try:
        while len(replies) < 2 * pairs:
            replies.append(conn.read())
    except (OSError, ValueError):
        pass
    applied, answered = int(other("GET", "{a}count")), sum(isinstance(reply, int) for reply in replies)
    verdict(
        len(replies) == 2 * pairs,
        f"{applied} increments took effect, and {answered} were answered; {ending} after {now() - start:.0f} s",
    )
