"""A plain GET of a busy balance fails on a healthy cluster whose sites are 80 ms apart.

Promise: contention only delays, and payments share the lock of a key that they name only in ADD. The manual
sets no limit on the distance between sites.
Trigger: a round trip between sites takes RTT=80 ms. Clients make the manual's payment, with ADD on the reserves. Each
takes about 0.6 s, and none fails. Another client sends `GET reserve:a`, or with WRITE=1 `INCRBY reserve:a 0`.
With SLOW=1 there are no sites, and only router1's link to the leader of another reserve takes 400 ms.
Expected: it waits for the payments that hold the key, and later ones wait behind it. So it takes about a second.
Happens: TRYAGAINLATER after 3 s, again and again. A leader sends a waiter back to its router after 300 ms, and lets
all payments that were behind it take the lock. Once a payment holds its locks for longer, the key is never free.
CONTROL=1: a round trip takes 20 ms.
"""

import os
import time

from kit import Err, isolate, now, verdict
from kit_time_lab import Links, payment, spread_over_sites
from kit_transactions_lab import Crowd, divided

isolate()
SLOW = bool(os.environ.get("SLOW"))
RTT = 0.02 if os.environ.get("CONTROL") else float(os.environ.get("RTT", 400 if SLOW else 80)) / 1000
COMMAND = ("INCRBY", "reserve:a", 0) if os.environ.get("WRITE") else ("GET", "reserve:a")

with divided("reserve:b", "reserve:c", "{", routers=3) as c:
    if SLOW:
        Links(c, ["router1"]).delay("router1", c.ask("locate", "reserve:c")["leader"], RTT / 2)
    else:
        spread_over_sites(c, RTT)
    crowd, client, failures = Crowd(), c.conn(1), 0
    for number in range(45):
        crowd.add("payer", c.conn(number % 3), payment, 0.02)
    time.sleep(3)
    for _ in range(8):
        began, reply = now(), client(*COMMAND)
        print(f"{now() - began:.2f} s: {reply}")
        failures += isinstance(reply, Err)
        time.sleep(0.5)
    crowd.end()
    slowest = max(took for _, _, took, _ in crowd.log)
    failed = sum(isinstance(reply, Err) for *_, reply in crowd.log)
    print(f"{failed} of {len(crowd.log)} payments failed, and the slowest took {slowest:.2f} s")
    verdict(failures < 2, f"{failures} of 8 times, {COMMAND[0]} of the reserve failed")
