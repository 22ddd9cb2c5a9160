"""One bit of a key flips while its write waits to be applied. The node is later "stopped by a bug".

Promise: a copy that is altered in memory is outvoted, and rebuilt unaided.
Trigger: the leader's followers pause, so that a write stays unapplied. Its key flips in the leader's memory. The followers go
on, and the key is written again.
Expected: the node runs on, and the key has its last value.
Got: a panic in `range/ahead.rs`, whose table of unapplied rows still named the applied entry.
CONTROL=1 flips nothing.
"""

import os
import signal
import time

from kit import Cluster, enc, isolate, verdict
from kit_operators import fill, flip, patiently

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="128MiB") as c:
    r = c.conn()
    for attempt in range(5):
        key = b"account:%d:of-some-length:0" % attempt
        fill(r, [("warm", 1)])
        leader = c.ask("locate", key.decode())["leader"]
        followers = [name for name in c.named(role="node") if name != leader]
        c.send(followers, signal.SIGSTOP)
        r.socket.sendall(enc("SET", key, "first"))
        time.sleep(0.25)
        # With every process paused, no election begins.
        others = [name for name in c.processes if name not in followers]
        c.send(others, signal.SIGSTOP)
        if not os.environ.get("CONTROL"):
            print("flipped:", flip(c.processes[leader]["pid"], key, key[:-1] + b"1"))
        c.send(c.processes, signal.SIGCONT)
        r.read()
        time.sleep(0.2)
        replies = [patiently(c, 10, "SET", key, "second"), patiently(c, 10, "GET", key)]
        time.sleep(2)
        if not c.runs(leader) or replies != [b"OK", b"second"]:
            verdict(False, f"attempt {attempt}: {leader} runs: {c.runs(leader)}; the replies: {replies}")
    verdict(True, "the leader ran on, five times")
