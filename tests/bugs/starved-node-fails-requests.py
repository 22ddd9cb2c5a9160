"""Promise: a node that gets too little of a core fails no request, even when a rack is lost beside it.

One node of nine runs for some 15 ms in every 200, which is less than its share of the load needs. Then another falls silent, and
is replaced. The starved one is the only majority of the ranges that the two shared.
"""

import signal

from kit import isolate, verdict
from kit_load import Lab, Load

isolate()
MIXED = "--reads 80 --keys 200000 --distribution uniform --connections 2000 --rate 40000"

with Lab(parts=500, nodes=9, racks=9, dead_after="10s") as c:
    load = Load(c, MIXED, 50)
    load.wait_until(4)
    with c.stuttering("n2", 185, 15, spread=0.7):
        load.wait_until(15)
        c.send(["n1"], signal.SIGSTOP)
        load.wait_until(49)
        left = c.ask("status")["nodes"][0]["copies"]
        load.end()
    phases = {
        "before": (0, 4),
        "it begins": (4, 8),
        "starved": (8, 14),
        "the loss": (14, 24),
        "repair": (24, 50),
    }
    for name, (start, end) in phases.items():
        print(f"{name:10}", load.figures(start, end))
    whole = load.figures(4)
    verdict(
        not whole.errors and not left,
        f"{whole.errors} requests failed, the slowest took {whole.max_ms:.0f} ms, and {left} copies are not replaced",
    )
