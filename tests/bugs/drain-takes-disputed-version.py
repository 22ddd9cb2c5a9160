"""A drain takes away the only right version of a disputed row, if another voter was away when it began.

Promise: docs/second-opinions.md: "The range's moves wait, apart from repairs, so that no drain takes a
version away."
Trigger: the third voter is down under a hold, and a value is altered in B's memory, so a dispute opens
between A and B. A, which has the right value, is drained. The third voter misses more than is kept, and
returns.
Expected: the drain waits, and `disputes` still shows the right value.
Got: the move ends, and only the altered value is left.
CONTROL=1 orders the drain once the third voter is back.
"""

import os
import time
from pathlib import Path

from kit import Cluster, isolate, until, verdict

isolate()
CONTROL = os.environ.get("CONTROL") == "1"
RIGHT, WRONG = b"7000001234568", b"7000009234568"


def alter(pid: int) -> None:
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            start, end = (int(word, 16) for word in line.split()[0].split("-"))
            for part in range(start, end, 1 << 24) if line.split()[1] == "rw-p" else ():
                memory.seek(part)
                held, at = memory.read(min(end - part, (1 << 24) + len(RIGHT))), -1
                while (at := held.find(RIGHT, at + 1)) >= 0:
                    memory.seek(part + at)
                    memory.write(WRONG)


with Cluster(
    nodes=4,
    racks=4,
    ranges=1,
    dead_after="3s",
    range_bytes="4MiB",
    memory="128MiB",
    delete_after="5s",
    balance_moves_per_minute=0,
) as c:
    r = c.conn()
    until(lambda: r("SET", "pay", 7000000000001) == b"OK", 20, "a write")
    time.sleep(3)
    voters = lambda: c.ask("locate", "pay")["voters"]
    a, b, away = voters()
    assert r("INCRBY", "pay", 1234567) == int(RIGHT)
    r("SET", "a", 1)
    time.sleep(1)
    c.enact("hold", away, "--for", "10m")
    c.stop([away])
    time.sleep(2)
    # The row must be in the write buffer, and not in a table, when it is altered.
    until(lambda: r("INCRBY", "pay", 0) == int(RIGHT) and r("SET", "a", 2) == b"OK", 20, "a write")
    alter(c.processes[b]["pid"])
    shown = lambda: c.cli("disputes").stdout
    until(
        lambda: (r("GET", "pay"), RIGHT.decode() in shown() and WRONG.decode() in shown())[1],
        40,
        "the dispute",
    )
    print(shown())
    for _ in range(120):
        until(lambda: r("SET", "b", os.urandom(500_000)) == b"OK", 20, "a write")
    if not CONTROL:
        c.enact("drain", a)
        time.sleep(8)
    c.start(away)
    until(lambda: "image taken" in Path(c.processes[away]["log"]).read_text(), 40, "the image")
    if CONTROL:
        c.enact("drain", a)
    time.sleep(15)
    print(shown(), voters())
    is_kept = RIGHT.decode() in shown()
    verdict(
        is_kept,
        f"the acknowledged value is {'still' if is_kept else 'no longer'} among the versions, though {a} never died",
    )
