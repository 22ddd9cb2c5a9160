"""Every command is answered within 4 s. A write gets NOLOG if it cannot be logged. INFO gets
through.

Trigger: a router logs to standard error, as under systemd or in a container, and what reads that pipe stops
reading for a while. Clients log in until the pipe is full. --log-writes is off.
Expected: as on a full disk, lines wait in memory and the router goes on serving.
Got: each thread that logs blocks, in write() or on the lock of the log. No new client is served, and every
command of the clients on such a thread hangs.
CONTROL=1 goes on reading the pipe.
"""

import os
import signal
import subprocess
import threading
import time

from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    argv = c.processes["router1"]["argv"]
    del argv[argv.index("--log-file") : argv.index("--log-file") + 2]
    c.stop(["router1"], signal.SIGTERM)
    router = c.start("router1", stderr=subprocess.PIPE)
    if os.environ.get("CONTROL"):
        assert router.stderr
        threading.Thread(target=router.stderr.read, daemon=True).start()
    time.sleep(2)
    old = [c.conn(timeout=6) for _ in range(8)]
    assert all(conn("SET", "k", 1) == b"OK" for conn in old)
    logins = hung = 0
    try:
        while logins < 1500:
            c.conn(timeout=6).close()
            logins += 1
    except TimeoutError:
        pass
    for conn in old:
        try:
            conn("GET", "k")
        except TimeoutError:
            hung += 1
    verdict(
        logins == 1500 and not hung,
        f"{logins} of 1500 logins were answered, and GET hung on {hung} of {len(old)} older connections",
    )
