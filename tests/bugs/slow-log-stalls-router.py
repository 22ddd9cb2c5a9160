"""Every command is answered within 4 s. A reader of standard error cannot hang the router.

Trigger: a router with --log-writes logs to a pipe whose reader is slow but not stopped (4 KiB every 0.5 s, as
a throttled log shipper). One client pipelines 800 SETs. Others only read, and so log nothing.
Expected: writes are slowed or get NOLOG, and the readers are answered within 4 s.
Got: the router's thread waits for each write's line in turn, within one read of the socket, so all its
clients hang.
CONTROL=1 reads the pipe at full speed.
"""

import os
import signal
import subprocess
import threading
import time

from kit import Cluster, Conn, enc, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    argv = c.processes["router1"]["argv"]
    del argv[argv.index("--log-file") : argv.index("--log-file") + 2]
    c.stop(["router1"], signal.SIGTERM)
    router, pause = c.start("router1", "--log-writes", stderr=subprocess.PIPE), [0.0]

    def read() -> None:
        assert router.stderr
        while os.read(router.stderr.fileno(), 4096):
            time.sleep(pause[0])

    threading.Thread(target=read, daemon=True).start()
    time.sleep(2)
    writer, readers, waits = c.conn(timeout=60), [c.conn(timeout=60) for _ in range(8)], []
    until(lambda: writer("SET", "k", 1) == b"OK", 20, "the range serves")
    pause[0] = 0 if os.environ.get("CONTROL") else 0.5
    writer.socket.sendall(b"".join(enc("SET", f"key{n}", n) for n in range(800)))
    time.sleep(1)

    def get(conn: Conn) -> None:
        start = now()
        conn("GET", "k")
        waits.append(round(now() - start, 1))

    threads = [threading.Thread(target=get, args=(it,)) for it in readers]
    [it.start() for it in threads]
    [it.join() for it in threads]
    import collections

    print(collections.Counter(str(writer.read())[:30] for _ in range(800)))
    verdict(len(waits) == 8 and max(waits) < 4.5, f"the readers' GETs took {sorted(waits)} s")
