"""Every command is answered within 4 s, if its pipeline is no deeper than the router reads ahead.

Trigger: a router with --log-writes logs to a pipe that is read steadily at 1 MB a second, as in
`bulk-load-outruns-log`. Four clients pipeline MSETs of 1,000 keys. Another sends one pipeline of 2,000 SETs, 65 kB in all.
Expected: its replies come within 4 s, if only as errors. Its lines take the log a third of a second.
Got: while the log has a backlog, a connection is read no further than its first held write. So each lot of SETs waits for
a whole turn of the log, and only then does the next one's time begin.
CONTROL=1 reads the pipe at full speed.
"""

import collections
import contextlib
import os
import signal
import subprocess
import threading
import time

from kit import Cluster, isolate, now, until, verdict

isolate()
LOADERS, KEYS = int(os.environ.get("LOADERS", "4")), int(os.environ.get("KEYS", "1000"))
COUNT, DEPTH = int(os.environ.get("COUNT", "2000")), int(os.environ.get("DEPTH", "20"))
RATE = 1e12 if os.environ.get("CONTROL") else float(os.environ.get("RATE", "1e6"))

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="256MiB") as c:
    argv = c.processes["router1"]["argv"]
    del argv[argv.index("--log-file") : argv.index("--log-file") + 2]
    c.stop(["router1"], signal.SIGTERM)
    router, loaded = c.start("router1", "--log-writes", stderr=subprocess.PIPE), collections.Counter[str]()

    def read() -> None:
        assert router.stderr
        due = now()
        while piece := os.read(router.stderr.fileno(), 4096):
            due = max(due, now() - 0.01) + len(piece) / RATE
            time.sleep(max(0, due - now()))

    def load(me: int) -> None:
        words = [word for n in range(KEYS) for word in (f"{{day{me}}}:{n}", n)]
        with contextlib.suppress(OSError):
            conn = c.conn(timeout=60)
            while True:
                loaded.update(str(it)[:8] for it in conn.pipe([("MSET", *words)] * DEPTH))

    threading.Thread(target=read, daemon=True).start()
    time.sleep(2)
    conn = c.conn(timeout=60)
    until(lambda: conn("SET", "k", 1) == b"OK", 20, "the range serves")
    for me in range(LOADERS):
        threading.Thread(target=load, args=(me,), daemon=True).start()
    time.sleep(3)
    began = now()
    replies = collections.Counter(
        str(it)[:8] for it in conn.pipe([("SET", f"k{n}", n) for n in range(COUNT)])
    )
    took = now() - began
    verdict(
        took < 4.5, f"{COUNT} SETs got {dict(replies)} after {took:.1f} s; the loaders got {dict(loaded)}"
    )
