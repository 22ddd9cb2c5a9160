"""After an `EXEC` that got TRYAGAIN the same commands abort once, and a `WATCH` that was pipelined does not count.

Trigger: the transaction only reads, and the next one on its tag is pipelined behind it. Or it writes, and is pipelined
behind a stuck read and an `EXEC` without `MULTI`. It gets TRYAGAIN, another client writes, and it is sent again.
Got: the repeat runs unguarded. CONTROL=1 pipelines nothing.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, until, verdict

isolate()
Commands = list[tuple[object, ...]]
CASES: dict[str, tuple[Commands, tuple[object, ...], Commands]] = {
    "reading": ([], ("GET", "{a}record"), [("WATCH", "{a}next"), ("MULTI",), ("EXEC",)]),
    "stray EXEC": ([("GET", "other"), ("EXEC",)], ("SET", "{a}balance", 70), []),
}

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    second, nodes, passed = c.conn(), c.named(role="node"), []
    for case, (before, queued, behind) in CASES.items():
        before, behind = ([], []) if os.environ.get("CONTROL") else (before, behind)
        first, transaction = c.conn(), [("MULTI",), queued, ("EXEC",)]
        until(lambda: first("SET", "{a}balance", 100) == b"OK", 20, "the range serves")
        assert first("WATCH", "{a}balance") == b"OK"
        c.send(nodes, signal.SIGSTOP)
        first("GET", "other")  # By its end the router knows that no node answers.
        refusal = first.pipe(before + transaction + behind)[len(before) + 2]
        c.send(nodes, signal.SIGCONT)
        assert isinstance(refusal, Err) and refusal.startswith("TRYAGAIN"), refusal
        until(lambda: second("SET", "{a}balance", 1100) == b"OK", 30, "the other's write")
        time.sleep(0.2)
        passed += [] if str(first.pipe(transaction)[-1]).startswith("EXECABORT") else [case]
    verdict(not passed, f"EXEC succeeded although the watched key was written, in {passed}")
