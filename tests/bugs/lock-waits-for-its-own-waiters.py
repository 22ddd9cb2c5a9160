"""After a failover, a transaction and the reads that wait for it deadlock for 3 s, and requests fail.

Promise: Within a second of losing a node every range serves, and clients see only a pause. Deadlocks resolve
themselves.
Trigger: payments across tags go through some accounts, which other connections read ten times a second. The node
that leads those accounts hangs, after it has sent its followers a `Lock` and before it has answered the router.
Expected: every request is answered, without an error, within about a second.
Happens: the router sends the `Lock` again. The new leader already holds it, but queues the repeat behind the reads,
which wait for that very lock. Only the router's cancellation ends this, after 2.8 s. Reads and payments of the account
get TRYAGAINLATER, although the range has long been serving other keys.
CONTROL=1: the reads are of other keys of the same tags.
"""

import os
import signal
import threading
import time
from functools import partial

from kit import Conn, Err, isolate, now, until, verdict
from kit_transactions_lab import Crowd, divided

isolate()

ACCOUNTS, READERS, ROUNDS = 8, 40, 3
READ = "other" if os.environ.get("CONTROL") else "balance"

with divided("{m", routers=2) as c:
    conn, crowd = c.conn(), Crowd()
    until(lambda: conn("MSET", "{a}free", 0, "{z}bank", 0) == b"OK", 20, "the ranges serve")

    def poll(reader: Conn, turn: float) -> None:
        while not crowd.ended.wait((turn - now()) % (READERS / 10)):
            began = now()
            replies = reader.pipe([("GET", f"{{a{n}}}{READ}") for n in range(ACCOUNTS)])
            crowd.log += [("read", began, now() - began, reply) for reply in replies]

    for n in list(range(ACCOUNTS)) * 2:
        payment = ("ATOMIC", "ADD", f"{{a{n}}}balance", -1, "ADD", "{z}bank", 1)
        crowd.add("payment", c.conn(), partial(tuple, payment), 0.002)
    crowd.add("free key", c.conn(1), lambda: ("INCR", "{a}free"), 0.01)
    for n in range(READERS):
        threading.Thread(target=poll, args=(c.conn(1), n / 10), daemon=True).start()

    # One in each three at least leads the accounts.
    for leader in c.named(role="node") * ROUNDS:
        time.sleep(3)
        until(lambda: c.cli("can-stop", leader).returncode == 0, 30, "all copies are sound")
        hung = now()
        c.send([leader], signal.SIGSTOP)
        time.sleep(4.5)
        seen = [it for it in crowd.log if it[1] + it[2] > hung]
        c.send([leader], signal.SIGCONT)
        slowest = {
            name: round(max(it[2] for it in seen if it[0] == name), 2) for name in {it[0] for it in seen}
        }
        errors = [f"{name}: {reply}" for name, _, _, reply in seen if isinstance(reply, Err)]
        print(f"{leader} hung. Slowest, in seconds: {slowest}. {len(errors)} errors {sorted(set(errors))}")
        # A slow failover on a crowded machine is not this bug.
        if slowest["free key"] < 1.2 and max(slowest.values()) > 2.4:
            crowd.end()
            verdict(False, f"the range served after {slowest['free key']} s, but accounts stayed locked")
    crowd.end()
    verdict(True, "no account stayed locked")
