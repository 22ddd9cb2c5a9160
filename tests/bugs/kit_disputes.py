"""A dispute between two voters, while the third is away."""

import time
from pathlib import Path

from kit import Cluster, until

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


def dispute_beside_absent_voter(c: Cluster) -> tuple[str, str]:
    """Returns the voter that has the right value of `pay`, and the one that is stopped under a hold."""
    r = c.conn()
    until(lambda: r("SET", "pay", 7000000000001) == b"OK", 20, "a write")
    time.sleep(3)
    a, b, away = c.ask("locate", "pay")["voters"]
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
    return a, away
