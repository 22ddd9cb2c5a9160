"""Every command is answered within 4 s, and the access log holds up only the writes that wait for it.

Trigger: a router with --log-writes and a sound log file gets 150,000 short keys at once, in DELs as large as
the limits allow. Got: its thread answers no one for seconds, not even PING, and on a busy machine the DEL gets NOLOG.
CONTROL=1 leaves --log-writes out.
"""

import os
import signal
import threading
import time

from kit import Cluster, enc, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=2) as c:
    argv = c.processes["router1"]["argv"]
    argv += ["--threads", "1"]
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", *([] if os.environ.get("CONTROL") else ["--log-writes"]))

    def serves() -> bool:
        try:
            return bool(c.conn()("SET", "probe", 1) == b"OK")
        except OSError:
            return False

    until(serves, 20, "the router serves")
    deleter, other, waits, done = c.conn(), c.conn(), [0.0], threading.Event()
    request = b"".join(enc("DEL", *(f"{{{tag}}}:{number}" for number in range(5000))) for tag in range(30))

    def ping() -> None:
        while not done.wait(0.01):
            start = now()
            other("PING")
            waits.append(now() - start)

    pinger = threading.Thread(target=ping, daemon=True)
    pinger.start()
    began = now()
    deleter.socket.sendall(request)
    reply, took = {deleter.read() for _ in range(30)}, now() - began
    time.sleep(0.1)
    done.set()
    pinger.join()
    verdict(max(waits) < 1, f"another client's PING waited {max(waits):.2f} s; after {took:.2f} s: {reply}")
