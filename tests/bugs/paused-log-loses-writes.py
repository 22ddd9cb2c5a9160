"""A write is logged before it is sent, gets NOLOG if it cannot be, and is never left out of the log.

Trigger: a router with --log-writes logs to a pipe, whose reader pauses for 1.5 s: less than the 2 s after
which the log counts as failed. Meanwhile a client sends one command with many keys (an MSET of 1,500 binary
keys of 2,000 bytes; SHAPE=del deletes 5,000 keys of 1,500 bytes across tags).
Expected: the command gets NOLOG, or each of its keys is in the log.
Got: it takes effect, and the lines past 8 MiB are dropped.
CONTROL=1 never pauses the reader.
"""

import os
import signal
import subprocess
import threading
import time

from kit import Cluster, enc, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    argv = c.processes["router1"]["argv"]
    del argv[argv.index("--log-file") : argv.index("--log-file") + 2]
    c.stop(["router1"], signal.SIGTERM)
    router, taken, reading = c.start("router1", "--log-writes", stderr=subprocess.PIPE), [], threading.Event()
    reading.set()

    def read() -> None:
        assert router.stderr
        while reading.wait() and (piece := os.read(router.stderr.fileno(), 1 << 16)):
            taken.append(piece)

    threading.Thread(target=read, daemon=True).start()
    time.sleep(2)
    conn = c.conn()
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    if os.environ.get("SHAPE") == "del":
        keys, event = [b"{t%d}" % (n // 1000) + os.urandom(1500) for n in range(5000)], b'"deletes"'
        assert conn("SET", keys[-1], 1) == b"OK"
        command, has_run = enc("DEL", *keys), lambda: conn("GET", keys[-1]) is None
    else:
        keys, event = [b"{t}" + os.urandom(2000) for _ in range(1500)], b'"mset"'
        command, has_run = (
            enc("MSET", *[it for key in keys for it in (key, 1)]),
            lambda: conn("EXISTS", *keys) == len(keys),
        )
    if not os.environ.get("CONTROL"):
        reading.clear()
        threading.Timer(1.5, reading.set).start()
    conn.socket.sendall(command)
    reply = conn.read()
    time.sleep(3)
    lines = b"".join(taken).splitlines()
    logged, ran = sum(event in line for line in lines), has_run()
    print([line for line in lines if b"lost lines" in line])
    verdict(
        not ran or logged == len(keys),
        f"the reply was {reply!r}; it took effect: {ran}; {logged} of its {len(keys)} keys are in the log",
    )
