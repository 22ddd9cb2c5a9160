"""After any outage, a range serves again with every write and no operator once its machines are back.

Trigger: default memory, three copies. During a bulk load both followers lose power, and one of them comes
back first. The leader logs some MiB that it cannot commit each time that it seems to hear a majority. The
load ends, the two running nodes are restarted cleanly, and the other follower comes back too.
Expected: the key is served within seconds, as with CONTROL=1, which has no load. Happens: a recovering copy
must take the whole of the best log before it votes, but stops when its share of memory for unapplied entries
is full. Only a commit frees that, and a commit needs its vote. So the range never gets a leader, though every
node is up and idle, until someone restarts a follower once more.
"""

import os
import shutil
import signal
import threading
import time

from kit import Cluster, Conn, isolate, now, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, routers=2, dead_after="60s") as c:
    r, value = c.conn(), os.urandom(256 << 10)
    assert r("SET", "balance", "saved") == b"OK"
    time.sleep(3)
    [leader] = [node["name"] for node in c.ask("status")["nodes"] if node["leaders"]]
    first, second = [name for name in c.named(role="node") if name != leader]

    def load(number: int, conn: Conn) -> None:
        go.wait()
        while loading:
            conn.pipe([("SET", f"bulk:{number}:{i}", value) for i in range(4)])

    go, loading = threading.Event(), not os.environ.get("CONTROL")
    threads = [
        threading.Thread(target=load, args=(number, c.conn(number % 2)), daemon=True) for number in range(16)
    ]
    [thread.start() for thread in threads]
    c.send([first, second], signal.SIGSTOP)  # A machine without power closes no link.
    go.set()
    time.sleep(3)
    c.stop([first, second])
    for name in first, second:
        shutil.rmtree(c.dir / "run" / name, ignore_errors=True)
    c.start(first)
    time.sleep(6)
    loading = False
    [thread.join() for thread in threads]
    c.stop([leader, first], signal.SIGTERM)
    c.start(leader)
    c.start(first)
    c.start(second)

    start, reply = now(), None
    while reply != b"saved" and now() - start < float(os.environ.get("WAIT", 90)):
        reply = r("GET", "balance")
    waited = now() - start
    if reply != b"saved":
        print(c.cli("status").stdout)
        c.stop([first], signal.SIGTERM)
        c.start(first)
        time.sleep(3)
        print(f"after one more restart of {first}: GET ->", r("GET", "balance"))
    verdict(reply == b"saved", f"{waited:.0f} s after every node was back, GET -> {reply!r}")
