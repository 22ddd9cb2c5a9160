"""Promise: one stuttering node does not set everyone's p99, and operators are told which it is.

One node of six stands still for 50 ms in every 250. Its mean wait is short, but every write waits for all three voters.
"""

from kit import isolate, verdict
from kit_load import Lab, Load

isolate()
POSTINGS = "--workload postings --reads 50 --distribution uniform --connections 2000 --rate 800 --one-by-one"

with Lab(nodes=6, racks=6) as c:
    load = Load(c, POSTINGS, 30)
    load.wait_until(5)
    with c.stuttering("n2", 50, 200):
        load.wait_until(29)
        health = c.cli("health").stdout
        load.end()
    print("before:    ", before := load.figures(0, 5))
    print("after 10 s:", late := load.figures(15))
    is_named = any("slow" in line and "n2" in line for line in health.splitlines())
    verdict(
        late.p99_ms < max(15, 3 * before.p99_ms) and is_named,
        f"p99 is {late.p99_ms:.0f} ms, and was {before.p99_ms:.0f} ms. `health` names the node: {is_named}",
    )
