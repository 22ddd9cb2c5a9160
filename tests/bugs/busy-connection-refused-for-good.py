"""After a short outage, a shared connection whose link is busy is refused for good, in an idle cluster.

Trigger: 16 workers share one connection, as in node-redis, over a link of 1 Gbit/s. Each sets a key of its own to
500 kB, waits for the reply, and after an error waits 50 ms. The nodes pause for 5 s, once.
Expected: once they are back the writes succeed again, as the manual's "send it again" says.
Got: every command gets "TRYAGAIN the cluster is overloaded" for as long as the workers go on, small reads of
other tags too. The parser is always midway through a write when a refusal leaves, so that write renews the bar.
CONTROL=1 leaves the pause out. RATE, SIZE and WORKERS vary the link and the load.
"""

import collections
import contextlib
import os
import queue
import signal
import subprocess
import threading
import time
from typing import Any

from kit import Cluster, Err, enc, isolate, now, until, verdict

isolate()
RATE = os.environ.get("RATE", "1gbit")
VALUE, WORKERS = b"x" * int(os.environ.get("SIZE", "500000")), int(os.environ.get("WORKERS", "16"))

with Cluster(nodes=3, racks=3, ranges=4, dead_after="10m", memory="256MiB") as c:
    port = c.routers[0].rsplit(":", 1)[1]
    for line in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {RATE} quantum 60000",
        f"tc filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(line.split(), check=True)
    conn, lock = c.conn(), threading.Lock()
    until(lambda: conn("SET", "small", 1) == b"OK", 20, "the cluster serves")
    waiting: queue.Queue[queue.Queue[Any]] = queue.Queue()
    seen: list[tuple[float, str]] = []

    def receive() -> None:
        with contextlib.suppress(OSError):
            while True:
                reply = conn.read()
                waiting.get().put(reply)

    def work(pause_s: float, *words: object) -> None:
        request, mine = enc(*words), queue.Queue[Any]()
        with contextlib.suppress(OSError):
            while True:
                with lock:
                    waiting.put(mine)
                    conn.socket.sendall(request)
                reply = mine.get()
                seen.append((now(), f"{words[0]} {reply[:34] if isinstance(reply, Err) else 'served'}"))
                time.sleep(0.05 if isinstance(reply, Err) else pause_s)

    threading.Thread(target=receive, daemon=True).start()
    threading.Thread(target=work, args=(0.2, "GET", "small"), daemon=True).start()
    for n in range(WORKERS):
        threading.Thread(target=work, args=(0, "SET", f"key{n}", VALUE), daemon=True).start()
    time.sleep(2)
    nodes = [] if os.environ.get("CONTROL") else c.named(role="node")
    c.send(nodes, signal.SIGSTOP)
    time.sleep(5)
    c.send(nodes, signal.SIGCONT)
    back = now()
    time.sleep(20)
    other = c.conn()("SET", "other", 1)
    late = collections.Counter(what for at, what in list(seen) if at > back + 5)
    verdict(late["SET served"], f"5 to 20 s after the outage: {dict(late)}; a new connection gets {other!r}")
