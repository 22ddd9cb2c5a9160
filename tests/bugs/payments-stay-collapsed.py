"""Promise: once a lost rack is back, payments are served as before, under the same load.

Payments between busy customers of 32 banks come at a steady rate from 16,000 pooled connections. A rack is lost for 12 s.

SHARE is the part of the measured peak that is offered (0.6).
"""

import os

from kit import isolate, verdict
from kit_load import PAYMENTS, Lab, Load

isolate()

with Lab(nodes=6, racks=3, routers=2) as c:
    peak = Load(c, PAYMENTS + "--connections 1024 --pipeline 1", 5).end().figures()
    rate = int(float(os.environ.get("SHARE", "0.6")) * peak.rate)
    load = Load(c, PAYMENTS + f"--connections 16000 --pipeline 1 --rate {rate} --one-by-one", 32)
    rack = c.named(role="node", rack="r1")
    load.wait_until(4)
    c.stop(rack)
    load.wait_until(16)
    c.restart(rack)
    load.end()
    print(f"offered {rate}/s")
    print("before:         ", load.figures(0, 4))
    print("rack out:       ", load.figures(8, 16))
    print("back, 0 to 5 s: ", load.figures(16, 21))
    print("5 to 10 s:      ", load.figures(21, 26))
    print("10 to 16 s:     ", late := load.figures(26))
    verdict(
        late.p50_ms < 500 and not late.errors,
        f"{late.rate / rate:.0%} is served 10 s after the rack's return, with a p50 of {late.p50_ms:.0f} ms",
    )
