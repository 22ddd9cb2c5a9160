"""After keep_once is cut, ids end before the new period is over, and a resent payment applies twice.

Promise: an id lasts at least keep_once.
Trigger: keep_once is cut from 64 minutes to 20 s, just after the range's clock has ticked.
Expected: each payment that is resent within 20 s gets its first reply.
What happens: ids from before the tick look 30 s older, and are swept.
CONTROL=1: keep_once is 20 s from the start.
"""

import os
import time

from kit import Cluster, isolate, now, verdict

isolate()

with Cluster(
    nodes=3, racks=3, ranges=1, keep_once="20s" if os.environ.get("CONTROL") else "64m", memory="128MiB"
) as c:
    conn, began, paid = c.conn(), now(), []
    pay = lambda number: conn("ONCE", f"pay-{number}", "INCR", "count")
    while now() - began < 36:
        paid.append((now(), pay(len(paid))))
        time.sleep(0.5)
    if not os.environ.get("CONTROL"):
        c.enact("limits", "--keep-once", "20s", allow=["keep_once"])
    time.sleep(5)
    twice = [
        round(now() - at)
        for number, (at, first) in enumerate(paid)
        if now() - at < 19 and pay(number) != first
    ]
    verdict(not twice, f"{len(twice)} payments applied twice, at ages of {twice} s")
