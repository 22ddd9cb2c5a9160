"""One router's wrong date makes payments fail, on other routers too, and even after the date has been put right.

Promise: "wrong dates break no promise" (docs/trust/promises.md), "no write depends on a clock" (the threat model), and
Contention only delays.
Trigger: 24 clients on three routers pay between three reserves with ADJUST. Earlier, router1's date was an hour ahead
for one second. All dates are right now.
With BEHIND=1: router1 has started with its date a minute behind.
Expected: every payment succeeds, in a fraction of a second.
Happens: about half of router1's payments get TRYAGAINLATER after 3 s, for an hour or until it restarts. With BEHIND=1
that happens to the two routers whose dates are right. Locks go to the oldest command, by its router's date, and a
router never lets that go back.
CONTROL=1: no date is ever wrong.
"""

import os
import statistics
import time

from kit import Err, isolate, verdict
from kit_time_lab import own_date, payment
from kit_transactions_lab import Crowd, divided

isolate()
IS_WRONG, BEHIND = not os.environ.get("CONTROL"), bool(os.environ.get("BEHIND"))

with divided("reserve:b", "reserve:c", "{", routers=3) as c:
    shift = own_date(c, "router1", -60 if IS_WRONG and BEHIND else 0)
    conns = {f"router{at + 1}": [c.conn(at) for _ in range(8)] for at in range(3)}
    if not BEHIND:
        shift(3_600 * IS_WRONG)
        assert not any(isinstance(conn(*payment("ADJUST")), Err) for conn in conns["router1"])
        time.sleep(1)
        shift(0)
    time.sleep(5)

    crowd = Crowd()
    for name, own in conns.items():
        for conn in own:
            crowd.add(name, conn, lambda: payment("ADJUST"))
    time.sleep(15)
    crowd.end()
    for name in conns:
        log = [(took, isinstance(reply, Err)) for router, _, took, reply in crowd.log if router == name]
        median = statistics.median(took for took, _ in log)
        print(
            f"{name}: {sum(has_failed for _, has_failed in log)} of {len(log)} failed; median {median:.2f} s"
        )
    errors = [reply for *_, reply in crowd.log if isinstance(reply, Err)]
    verdict(len(errors) < 3, f"{len(errors)} payments failed {errors[:1]}")
