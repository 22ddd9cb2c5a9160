"""`EXEC` aborts if a watched key was written, and a command that got TRYAGAIN is to be sent again.

Trigger: as in `resent-exec-loses-watch`, but the repeat differs in a stamp, or the client had pipelined something
behind its `EXEC`: the next watched transaction, or an `UNWATCH`.
Got: the repeat runs unguarded, and overwrites the other's write. CONTROL=1 begins the repeat with `WATCH`, and reads again.
"""

import os
import signal
import time

from kit import Cluster, Err, isolate, until, verdict

isolate()
CASES: dict[str, tuple[int, list[tuple[object, ...]]]] = {
    "changed": (2, []),
    "pipelined": (1, [("WATCH", "{b}1"), ("MULTI",), ("SET", "{b}1", 1), ("EXEC",)]),
    "unwatched": (1, [("UNWATCH",)]),
}


def debit(tag: str, balance: int, stamp: int) -> list[tuple[object, ...]]:
    return [("MULTI",), ("SET", f"{{{tag}}}balance", balance - 30), ("SET", f"{{{tag}}}at", stamp), ("EXEC",)]


with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    second, nodes, lost = c.conn(), c.named(role="node"), []
    for case, (stamp, behind) in CASES.items():
        key, first = f"{{{case}}}balance", c.conn()
        until(lambda: first("SET", key, 100) == b"OK", 20, "the range serves")
        assert first("WATCH", key) == b"OK"
        c.send(nodes, signal.SIGSTOP)
        first("GET", "other")  # By its end the router knows that no node answers.
        refusal = first.pipe(debit(case, 100, 1) + behind)[3]
        c.send(nodes, signal.SIGCONT)
        assert isinstance(refusal, Err) and refusal.startswith("TRYAGAIN"), refusal
        until(lambda: second("ONCE", "deposit", "INCRBY", key, 1000) == 1100, 30, "the deposit")
        time.sleep(0.2)
        balance = int(first.pipe([("WATCH", key), ("GET", key)])[1]) if os.environ.get("CONTROL") else 100
        first.pipe(debit(case, balance, stamp))
        lost += [case] if int(second("GET", key)) < 1000 else []
    verdict(not lost, f"the deposit was overwritten in {lost}")
