"""`EXEC` aborts if a watched key was written, and a command that got TRYAGAIN is to be sent again.

Trigger: an outage gives a watched transaction's `EXEC` TRYAGAIN. Another client then changes the key, and the
first sends MULTI ... EXEC again on the same connection, as the manual's table of errors says.
Got: it runs unguarded, and overwrites the other's write. CONTROL=1 has no outage, so the one `EXEC` aborts.
"""

import os
import signal

from kit import Cluster, Err, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    first, second, nodes = c.conn(), c.conn(), c.named(role="node")
    until(lambda: first("SET", "{a}balance", 100) == b"OK", 20, "the range serves")
    assert first("WATCH", "{a}balance") == b"OK"
    debit = [("MULTI",), ("SET", "{a}balance", int(first("GET", "{a}balance")) - 30), ("EXEC",)]
    if not os.environ.get("CONTROL"):
        c.send(nodes, signal.SIGSTOP)
        first("GET", "{a}other")  # By its end the router knows that no node answers.
        refusal = first.pipe(debit)[-1]
        c.send(nodes, signal.SIGCONT)
        assert isinstance(refusal, Err) and refusal.startswith("TRYAGAIN"), refusal
    until(lambda: second("ONCE", "deposit", "INCRBY", "{a}balance", 1000) == 1100, 30, "the deposit")
    reply, balance = first.pipe(debit)[-1], second("GET", "{a}balance")
    verdict(balance == b"1100", f"EXEC gave {reply}, and 100 + 1000 - 30 has become {balance}")
