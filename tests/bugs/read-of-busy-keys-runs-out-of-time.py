"""An MGET of three busy balances fails on a healthy cluster whose sites are 30 ms apart.

Promise: contention only delays. "A read mostly takes one or two round trips, and locks only if its keys keep
changing in two ranges." Only a reader's key, which cannot lock, is said to run out of time.
Trigger: a round trip between sites takes RTT=30 ms. Clients make the manual's payment, with ADD on two of three
reserves, some 70 times a second, and none fails. Another client reads the three reserves with one MGET.
Expected: it gets their balances. A write that locks all three and gives their balances takes 0.3 s.
Happens: TRYAGAINLATER after 3 s, again and again. A read takes locks only after sixteen tries without them, whatever
its time. Each try waits for the locks on the keys, so its time runs out first. At 5 ms it already takes 1.5 s.
CONTROL=1: the client sends that write, `ATOMIC ADJUST reserve:a 0 ...`, in place of the MGET.
"""

import os
import time

from kit import Err, isolate, now, verdict
from kit_time_lab import RESERVES, payment, spread_over_sites
from kit_transactions_lab import Crowd, divided

isolate()
RTT = float(os.environ.get("RTT", 30)) / 1000
AS_WRITE = ("ATOMIC", *[word for key in RESERVES for word in ("ADJUST", key, 0)])

with divided("reserve:b", "reserve:c", "{", routers=3) as c:
    spread_over_sites(c, RTT)
    crowd, client, failures = Crowd(), c.conn(), 0
    for number in range(18):
        crowd.add("payer", c.conn(number % 3), payment, 0.02)
    time.sleep(2)
    for _ in range(8):
        began, reply = now(), client(*(AS_WRITE if os.environ.get("CONTROL") else ("MGET", *RESERVES)))
        print(f"{now() - began:.2f} s: {reply}")
        failures += isinstance(reply, Err)
        time.sleep(0.5)
    crowd.end()
    print(f"{sum(isinstance(reply, Err) for *_, reply in crowd.log)} of {len(crowd.log)} payments failed")
    print([line for line in client("INFO").decode().split() if line.startswith("reads_across_tags_locked")])
    verdict(failures < 2, f"{failures} of 8 reads of the reserves failed")
