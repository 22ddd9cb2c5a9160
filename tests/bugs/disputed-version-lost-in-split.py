"""A copy that takes an image past a split gives up its version of a disputed row in the upper half, which
may be the only right one.

Promise: Every version of a disputed row is kept until operators settle it.
Trigger: a value is altered in B's memory while the third voter is lost, so a dispute opens between A and B,
and the range is repaired. A, which has the right value, is then away under a hold, and misses more than is
kept. The range splits below the row. A returns.
Expected: `disputes` still shows the right value.
Got: only the altered one is left, and an "absent" from the repaired copy, which never had a version.
CONTROL=1 splits above the row, which so stays in the lower half.
"""

import os
import signal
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
    a, b, lost = voters()
    assert r("INCRBY", "pay", 1234567) == int(RIGHT)
    r("SET", "a", 1)
    time.sleep(1)
    c.enact("hold", lost, "--for", "10m")
    c.stop([lost])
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
    c.enact("hold", lost, "--for", "0s")
    until(lambda: lost not in voters(), 40, "the repair")
    print(shown())
    c.enact("hold", a, "--for", "10m")
    c.stop([a], signal.SIGTERM)
    for _ in range(120):
        until(lambda: r("SET", "b", os.urandom(500_000)) == b"OK", 20, "a write")
    c.enact("split", "z" if CONTROL else "m")
    until(lambda: c.ask("status")["ranges"] == 2, 20, "the split")
    c.start(a)
    until(lambda: Path(c.processes[a]["log"]).read_text().count("image taken") >= 2, 40, "the images")
    time.sleep(10)
    print(shown())
    is_kept = RIGHT.decode() in shown()
    verdict(
        is_kept,
        f"the acknowledged value is {'still' if is_kept else 'no longer'} among the versions, though {a} never died",
    )
