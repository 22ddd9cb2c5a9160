"""Snapshots are made under payments, though four nodes of six are starved.

Trigger: nodes that take turns to stand still, so that there is no instant at which all are prompt. Each is stopped for
STOPPED_MS (default: 200), and then runs for a tenth of that.
Expected: every snapshot is made and holds only whole payments, and no request fails.
Got: `SNAPSHOT CREATE` is refused.
CONTROL=1 starves no node.
"""

import os
import random
import signal
import tempfile
import threading
import time

from kit import Cluster, Err, isolate, now, verdict

isolate()

RANGES, SNAPSHOTS = 60, 10
STOPPED_S = int(os.environ.get("STOPPED_MS", "200")) / 1000
STARVED = [] if os.environ.get("CONTROL") else ["n1", "n2", "n3", "n4"]
ACCOUNTS = [f"{{{at:03}:{number}}}" for at in range(RANGES) for number in range(40)]
keys = tempfile.NamedTemporaryFile("w")
keys.writelines(f"{{{at:03}\n" for at in range(1, RANGES))
keys.flush()

with Cluster(nodes=6, racks=3, routers=3, split_keys=keys.name, dead_after="60s") as c:
    ended = threading.Event()
    answers: list[tuple[float, bool]] = []

    def starve(name: str) -> None:
        while not ended.is_set():
            c.send([name], signal.SIGSTOP)
            time.sleep(STOPPED_S * random.uniform(0.9, 1.1))
            c.send([name], signal.SIGCONT)
            time.sleep(STOPPED_S / 10)

    def pay(router: int) -> None:
        conn = c.conn(router)
        while not ended.wait(0.01):
            (one, other), start = random.sample(ACCOUNTS, 2), now()
            step = random.choice(["ADD", "ADJUST"])
            reply = conn("ATOMIC", step, one, -1, step, other, 1)
            answers.append((now() - start, isinstance(reply, Err)))

    def tell(what: str) -> int:
        its, answers[:] = sorted(answers), []
        failed, median, slowest = sum(it[1] for it in its), its[len(its) // 2][0], its[-1][0]
        print(
            f"{what}; {failed} of {len(its)} payments failed, median {median:.3f} s, slowest {slowest:.2f} s"
        )
        return failed

    threads = [threading.Thread(target=pay, args=(number % 3,), daemon=True) for number in range(48)]
    threads += [threading.Thread(target=starve, args=(name,), daemon=True) for name in STARVED]
    for thread in threads:
        thread.start()
    time.sleep(8)
    answers.clear()
    time.sleep(4)
    tell("before")
    conn, made, failed = c.conn(timeout=60), [], 0
    for _ in range(SNAPSHOTS):
        start = now()
        made.append(conn("SNAPSHOT", "CREATE"))
        took = now() - start
        time.sleep(1.5)
        failed += tell(f"{made[-1]!r} after {took:.2f} s")
    ended.set()
    for thread in threads:
        thread.join()
    tokens = [it for it in made if not isinstance(it, Err)]
    sums = [
        sum(int(it or 0) for it in conn.pipe([("AT", at, "GET", key) for key in ACCOUNTS])) for at in tokens
    ]
    verdict(
        len(tokens) == SNAPSHOTS and not any(sums) and not failed,
        f"{len(tokens)} of {SNAPSHOTS} were made, their balances add up to {sums}, and {failed} payments failed",
    )
