"""On SIGTERM a router answers the commands that it has read.

Trigger: a client writes a whole pipeline before it reads, as redis-py does: 100,000 pairs of INCR and GET,
with keys of 500 bytes and values of 2,000. The router gets SIGTERM a fifth of the way through. Expected: a
reply for each INCR that took effect.
What happens: the router stops reading, so the client stays blocked in its write and reads nothing. After 5 s
the router exits, and most of the replies are lost with it.
CONTROL=1 has the client read while it writes.
"""

import contextlib
import os
import signal
import threading
import time

from kit import Cluster, enc, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2, routers=2) as c:
    other, conn, key = c.conn(1), c.conn(0), "{a}" + "k" * 500
    other("SET", key, "v" * 2000)
    pairs, replies = 100_000, []

    def write() -> None:
        with contextlib.suppress(OSError):
            conn.socket.sendall((enc("INCR", "{a}count") + enc("GET", key)) * pairs)

    def stop() -> None:
        while int(other("GET", "{a}count") or 0) < 20_000:
            time.sleep(0.01)
        c.send(["router1"], signal.SIGTERM)

    writer, stopper = threading.Thread(target=write), threading.Thread(target=stop, daemon=True)
    stopper.start()
    writer.start()
    if not os.environ.get("CONTROL"):
        writer.join()
    try:
        while True:
            replies.append(conn.read())
    except (OSError, ValueError) as error:
        ending = repr(error)
    # After a write has failed, the rest are refused until the client reads. SIGTERM is then never sent.
    assert not stopper.is_alive(), "set-up: the cluster was too slow, and failed a write early on"
    until(lambda: not c.runs("router1"), 20, "the router's end")
    applied, answered = (
        int(other("GET", "{a}count")),
        sum(isinstance(reply, int) or str(reply).startswith("UNKNOWN") for reply in replies),
    )
    assert applied < pairs
    verdict(
        answered >= applied, f"{applied} increments took effect, and {answered} were answered; then {ending}"
    )
