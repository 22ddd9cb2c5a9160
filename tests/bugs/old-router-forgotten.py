"""docs/use/clients.md: "A range remembers the writes of 256 such threads and embedded clients, so keep a
cluster's total below that." On SIGTERM a node hands over and no request fails. A pipeline is
slowed and not refused.

Trigger: router1 keeps running while router2, with 16 threads, is restarted 17 times, and writes after each
start. The cluster never has more than 20 threads. (With the default of 4 threads it takes 64 restarts among
all the routers, and with an embedded client 256 runs.) Then, with no fault at all, 20 connections send
router1 small pipelines of INCRs.
Expected: the range forgets the sessions that have ended, and router1 serves as before.
Got: the range forgets the session with the lowest numbers, which is the oldest router's, at each of its
writes. For as long as router1 runs, its writes to that range go one to a commit, and many get TRYAGAIN or
UNKNOWN.
CONTROL=1 restarts router2 only 14 times.
"""

import collections
import os
import signal
import threading
from typing import Any

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
RESTARTS = 14 if os.environ.get("CONTROL") else 17


def load(c: Cluster, name: str) -> Any:
    replies, end = collections.Counter(), now() + 10

    def write(n: int) -> None:
        conn = c.conn(0)
        while now() < end:
            replies.update(
                reply.split()[0] if isinstance(reply, Err) else "ok"
                for reply in conn.pipe([("INCR", f"{name}:{n}:{k}") for k in range(10)])
            )

    writers = [threading.Thread(target=write, args=(n,)) for n in range(20)]
    [writer.start() for writer in writers]
    [writer.join() for writer in writers]
    print(f"{name}: in 10 s router1 gave {dict(replies)}", flush=True)
    return replies


with Cluster(nodes=3, racks=3, ranges=1, routers=2, dead_after="10m", range_ops_per_s=10_000_000) as c:
    until(lambda: c.conn()("SET", "a", 1) == b"OK", 20, "the range serves")
    before = load(c, "before")
    assert set(before) == {"ok"}, before
    argv = c.processes["router2"]["argv"]
    argv[argv.index("--threads") + 1] = "16"

    def write_on_each_thread() -> bool:
        try:
            conns = [c.conn(1) for _ in range(32)]
        except OSError:
            return False
        return all(conn("SET", "a", 1) == b"OK" for conn in conns)

    for _ in range(RESTARTS):
        c.stop(["router2"], signal.SIGTERM)
        c.start("router2")
        until(write_on_each_thread, 30, "router2 serves")
    after = load(c, "after")
    print("health:", c.cli("health").stdout.strip()[:300])
    verdict(
        set(after) == {"ok"} and after["ok"] > before["ok"] / 8,
        f"before the other router's restarts {dict(before)}, and after them {dict(after)}",
    )
