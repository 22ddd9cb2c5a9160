"""A bulk load is slowed and not refused, and other clients' writes and logins are served and logged beside it.

Trigger: a router with --log-writes logs to a pipe that is read steadily at 1 MB a second, some 5,000 lines, as
a journal or log shipper does. One client pipelines 800 MSETs of 100 keys. Another logs in and writes by turns.
Expected: the load goes at the log's pace, and nothing fails.
Got: the router reads on, far ahead of the log, and then refuses most of the load with NOLOG.
CONTROL=1 reads the pipe at full speed.
"""

import collections
import os
import signal
import subprocess
import threading
import time

from kit import Cluster, enc, isolate, now, until, verdict

isolate()
COUNT, KEYS = int(os.environ.get("COUNT", "800")), int(os.environ.get("KEYS", "100"))
RATE = 1e12 if os.environ.get("CONTROL") else float(os.environ.get("RATE", "1e6"))

with Cluster(nodes=3, racks=3, ranges=1) as c:
    argv = c.processes["router1"]["argv"]
    del argv[argv.index("--log-file") : argv.index("--log-file") + 2]
    c.stop(["router1"], signal.SIGTERM)
    router, log = c.start("router1", "--log-writes", stderr=subprocess.PIPE), bytearray()

    def read() -> None:
        assert router.stderr
        due = now()
        while piece := os.read(router.stderr.fileno(), 1 << 16):
            log.extend(piece)
            due = max(due, now() - 0.01) + len(piece) / RATE
            time.sleep(max(0, due - now()))

    threading.Thread(target=read, daemon=True).start()
    time.sleep(2)
    loader, ended = c.conn(timeout=60), threading.Event()
    until(lambda: loader("SET", "k", 1) == b"OK", 20, "the range serves")
    others: collections.Counter[str] = collections.Counter()

    def write() -> None:
        while not ended.wait(0.02):
            conn = c.conn()
            others[str(conn("SET", "other", 1))[:8]] += 1
            conn.close()

    msets = ([w for n in range(KEYS) for w in (f"{{day{m}}}:{n}", n)] for m in range(COUNT))
    requests, other = b"".join(enc("MSET", *words) for words in msets), threading.Thread(target=write)
    other.start()
    began = now()
    threading.Thread(target=loader.socket.sendall, args=(requests,), daemon=True).start()
    replies = collections.Counter(str(loader.read())[:8] for _ in range(COUNT))
    took = now() - began
    ended.set()
    other.join()
    time.sleep(7)
    unlogged = 1 + others.total() - log.count(b'"logged in"')
    verdict(
        set(replies + others) == {"b'OK'"} and not unlogged,
        f"the load got {dict(replies)} in {took:.1f} s, the other {dict(others)}; {unlogged} logins are not logged",
    )
