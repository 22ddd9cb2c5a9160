"""Promise: a range that is down holds up only the commands that need it.

Two nodes of different racks are killed, so some ranges are down. The payments that wait for those must not take the room of the
others, as they did under a plain cap on the transactions that a router has begun.
"""

from kit import isolate, verdict
from kit_load import PAYMENTS, Lab, Load

isolate()

with Lab(nodes=6, racks=3, routers=2) as c:
    flags = "--distribution uniform --pipeline 1 --connections 16000 --rate 3000 --one-by-one"
    load = Load(c, PAYMENTS + flags, 18)
    two = [c.named(role="node", rack=rack)[0] for rack in ("r1", "r2")]
    load.wait_until(3)
    c.stop(two)
    load.wait_until(16)
    c.restart(two)
    load.end()
    print("before:", before := load.figures(0, 3))
    print("down:  ", down := load.figures(8, 16))
    verdict(
        0 < down.p50_ms < 200,
        f"the other payments' p50 went from {before.p50_ms:.0f} ms to {down.p50_ms:.0f}",
    )
