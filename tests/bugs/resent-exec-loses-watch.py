"""`EXEC` aborts if a watched key was written, and a command that got TRYAGAIN is to be sent again.

Trigger: an outage fails a watched transaction's `EXEC`. Another client then changes the key. The first sends
MULTI ... EXEC again if the error is TRYAGAIN, and otherwise begins again at `WATCH`, as the manual's table of errors says.
Expected: the error is not TRYAGAIN, since the repeat would overwrite the other's write. CONTROL=1 has no outage.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, Err, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    first, second, nodes = c.conn(), c.conn(), c.named(role="node")
    until(lambda: first("SET", "{a}balance", 100) == b"OK", 20, "the range serves")
    assert first("WATCH", "{a}balance") == b"OK"
    debit = [("MULTI",), ("SET", "{a}balance", int(first("GET", "{a}balance")) - 30), ("EXEC",)]
    asks_for_repeat, probes = True, [c.conn() for _ in range(32)]
    if not os.environ.get("CONTROL"):
        c.send(nodes, signal.SIGSTOP)
        with ThreadPoolExecutor(
            len(probes)
        ) as pool:  # Each thread of the router learns that no node answers.
            list(pool.map(lambda probe: probe("GET", "{a}other"), probes))
        refusal = first.pipe(debit)[-1]
        c.send(nodes, signal.SIGCONT)
        assert isinstance(refusal, Err) and "TRYAGAIN" in refusal, refusal
        asks_for_repeat = refusal.startswith("TRYAGAIN")
    until(lambda: second("ONCE", "deposit", "INCRBY", "{a}balance", 1000) == 1100, 30, "the deposit")
    if not asks_for_repeat:
        read = first.pipe([("WATCH", "{a}balance"), ("GET", "{a}balance")])[1]
        debit[1] = ("SET", "{a}balance", int(read) - 30)
    reply, balance = first.pipe(debit)[-1], second("GET", "{a}balance")
    verdict(int(balance) >= 1070, f"EXEC gave {reply}, and 100 + 1000 - 30 has become {balance}")
