"""RANGE and SCAN fail beside payments, if one node's date is a few seconds ahead.

Promise: "wrong dates break no promise" (docs/trust/promises.md), "a read depends on clocks only beside a lying node"
(the threat model), and contention only delays.
Trigger: sites are 5 ms apart. Clients make the manual's payment, with ADD on the reserves. The date of the node that
leads one reserve is 5 s ahead. Another client lists the reserves.
Expected: each listing takes a fraction of a second, as with the right date.
Happens: TRYAGAINLATER after 3 s, and no alert. A waiting listing gets its age from the node's date, and a lock from
its router's. So every new lock seems older and passes it, and the key is never free.
CONTROL=1: the node's date is right.
"""

import os
import time

from kit import Err, isolate, now, verdict
from kit_time_lab import own_date, payment, spread_over_sites
from kit_transactions_lab import Crowd, divided

isolate()

with divided("reserve:b", "reserve:c", "{", routers=3) as c:
    spread_over_sites(c, 0.005)
    shifts = {node: own_date(c, node) for node in c.named(role="node")}
    crowd, client, failures = Crowd(), c.conn(), 0
    for number in range(60):
        crowd.add("payer", c.conn(number % 3), payment, 0.01)
    time.sleep(4)
    for command in [("RANGE", "reserve:", "reserve;"), ("SCAN", 0, "MATCH", "reserve:*")] * 4:
        leader = c.ask("locate", "reserve:a")["leader"]
        for node, shift in shifts.items():
            shift(5 if node == leader and not os.environ.get("CONTROL") else 0)
        began, reply = now(), client(*command)
        print(f"{command[0]}, {now() - began:.2f} s: {reply}")
        failures += isinstance(reply, Err)
        time.sleep(0.3)
    crowd.end()
    print(f"{sum(isinstance(reply, Err) for *_, reply in crowd.log)} of {len(crowd.log)} payments failed")
    verdict(
        failures < 2, f"{failures} of 8 listings failed; alerts: {[it['kind'] for it in c.ask('alerts')]}"
    )
