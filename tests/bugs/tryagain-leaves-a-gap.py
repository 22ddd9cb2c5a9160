"""A write that got TRYAGAIN never takes effect, and the tag's commands queued behind it get TRYAGAIN too.

The client pipelines writes to one tag. A second later, while nearly all are unanswered, it sends one more,
and the router reads it. Two triggers: late:   the pipeline alternates writes and reads, and the range stalls
for 2.5 s, so that its tail runs out of time. (With a disk that takes 2 ms to sync, the stall is not needed.)
behind: the range has no leader for 3.7 s, and an INFO keyspace lies between the two writes.
Expected: if an earlier write gets TRYAGAIN, so does the last one.
Got: the earlier writes get TRYAGAIN and the last is applied. A client that resends them, as the manual says,
ends with the older value.
CONTROL=1 has no stall in the first case, and no INFO in the second.
"""

import os
import signal
import time
from pathlib import Path
from typing import Any

from kit import Cluster, Conn, enc, isolate, until, verdict

isolate()
CONTROL = bool(os.environ.get("CONTROL"))


def judge(name: str, commands: Any, replies: Any) -> Any:
    refused = [
        at
        for at, reply in enumerate(replies)
        if commands[at][0] == "SET" and str(reply).startswith("TRYAGAIN")
    ]
    print(
        f"{name}: {len(refused)} writes got TRYAGAIN{(refused and ' (' + replies[refused[0]] + ')') or ''}; the last write got {replies[-1]!r}",
        flush=True,
    )
    return bool(refused) and replies[-1] == b"OK"


def was_read(conn: Conn) -> Any:
    """Whether the router's end of the connection has no unread input."""
    port = f":{conn.socket.getsockname()[1]:04X}"
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return all(int(row[4].split(":")[1], 16) == 0 for row in rows if row[2].endswith(port))


with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    conn, gaps, nodes = c.conn(), [], c.named(role="node")
    last = ("SET", "{a}state", "final")

    until(lambda: conn("SET", "{a}state", 0) == b"OK", 20, "the range serves")
    commands: list[tuple[object, ...]] = [
        it for n in range(50 if CONTROL else 2000) for it in (("SET", "{a}state", n), ("GET", "{a}other"))
    ]
    c.send([] if CONTROL else nodes, signal.SIGSTOP)
    conn.socket.sendall(b"".join(enc(*it) for it in commands))
    time.sleep(2)
    conn.socket.sendall(enc(*last))
    until(lambda: was_read(conn), 0.4, "the router reads the last write")
    time.sleep(0.5)
    c.send(nodes, signal.SIGCONT)
    commands.append(last)
    gaps += ["late"] * judge("late", commands, [conn.read() for _ in commands])

    until(lambda: conn("SET", "{a}state", 0) == b"OK", 20, "the range serves")
    c.send(nodes, signal.SIGSTOP)
    conn("GET", "{a}state")  # The router now takes the nodes for down, and sends them no write.
    commands = [("SET", "{a}state", "older")] + [("INFO", "keyspace")] * (not CONTROL)
    conn.socket.sendall(b"".join(enc(*it) for it in commands))
    time.sleep(3)
    conn.socket.sendall(enc(*last))
    until(lambda: was_read(conn), 0.4, "the router reads the last write")
    replies = [conn.read()]
    c.send(nodes, signal.SIGCONT)
    commands.append(last)
    gaps += ["behind"] * judge("behind", commands, replies + [conn.read() for _ in commands[1:]])
    verdict(
        not gaps, f"cases in which a write was applied though an earlier one of its tag got TRYAGAIN: {gaps}"
    )
