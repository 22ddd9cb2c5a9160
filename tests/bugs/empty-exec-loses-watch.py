"""After an `EXEC` that got TRYAGAIN "the same commands abort once", and `EXEC` aborts if a watched key was written.

Trigger: the transaction writes nothing, and only confirms that what the client has read still holds. It is empty, or has
only a `PING`. It gets TRYAGAIN, another client writes, and it is sent again.
Got: the repeat succeeds, so the client takes its old reads as confirmed. CONTROL=1 puts a `SET` in each.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, until, verdict

isolate()
Commands = list[tuple[object, ...]]
CASES: dict[str, Commands] = {"empty": [], "ping": [("PING",)]}
WRITE: Commands = [("SET", "{a}seen", 1)] if os.environ.get("CONTROL") else []

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    second, nodes, passed = c.conn(), c.named(role="node"), []
    for case, queued in CASES.items():
        first, check = c.conn(), [("MULTI",), *queued, *WRITE, ("EXEC",)]
        until(lambda: first("SET", "{a}balance", 100) == b"OK", 20, "the range serves")
        assert first("WATCH", "{a}balance") == b"OK"
        c.send(nodes, signal.SIGSTOP)
        first("GET", "other")  # By its end the router knows that no node answers.
        refusal = first.pipe(check)[-1]
        c.send(nodes, signal.SIGCONT)
        assert isinstance(refusal, Err) and refusal.startswith("TRYAGAIN"), refusal
        until(lambda: second("SET", "{a}balance", 0) == b"OK", 30, "the other's write")
        time.sleep(0.2)
        passed += [] if str(first.pipe(check)[-1]).startswith("EXECABORT") else [case]
    verdict(not passed, f"EXEC succeeded although the watched key was written, in {passed}")
