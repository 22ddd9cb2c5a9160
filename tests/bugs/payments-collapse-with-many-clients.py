"""Promise: a cluster that is offered more payments than it can make goes on making about as many, and refuses the rest.

There is no fault. Each connection has one payment in flight, between evenly drawn customers and their banks.

CONTROL=1 has 2,000 connections in place of 16,000.
"""

import os

from kit import isolate, verdict
from kit_load import PAYMENTS, Lab, Load

isolate()
MANY = 2_000 if os.environ.get("CONTROL") else 16_000
PAY = PAYMENTS + "--distribution uniform --pipeline 1 --connections "

with Lab(nodes=6, racks=3, routers=2) as c:
    print("1024 connections:", few := Load(c, PAY + "1024", 5).end().figures())
    load = Load(c, PAY + str(MANY), 16)
    load.wait_until(15)
    oldest_ms = max(node["stats"]["oldest_lock_ms"] for node in c.ask("status")["nodes"])
    print(f"{MANY} connections:", many := load.end().figures(8), f"| oldest lock {oldest_ms} ms")
    verdict(
        2 * many.rate > few.rate,
        f"{many.rate:.0f} payments a second are made for {MANY} connections, and {few.rate:.0f} for 1,024",
    )
