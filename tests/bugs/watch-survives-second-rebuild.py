"""A watched EXEC commits although another client has written the key, after the range was rebuilt twice.

Promise: docs/use/commands.md: `EXEC` answers nil if a watched key was written.
Trigger: a client watches a key in a range that has been rebuilt empty. The range is lost, and rebuilt empty again.
Another client then sets the key, and watches it.
Expected: the first client's EXEC does not run.
Happens: it overwrites the other's acknowledged write. Each empty rebuild begins its count of watches at 2^32.
CONTROL=1: there is no first rebuild.
"""

import os

from kit import Cluster, isolate, verdict
from kit_operators import must, patiently, waits
from kit_operators_lab import SMALL, rebuild

isolate()

with Cluster(nodes=9, racks=9, ranges=1, **SMALL) as c:

    def lose_range() -> None:
        voters = c.ask("locate", "balance")["voters"]
        c.stop(voters)
        rebuild(c, voters, ["empty", "torn"])
        must(waits(c, 40))

    if not os.environ.get("CONTROL"):
        lose_range()
    assert patiently(c, 10, "SET", "balance", 100) == b"OK"
    first, second = c.conn(), c.conn()
    assert first("WATCH", "balance") == b"OK"
    lose_range()
    assert patiently(c, 10, "SET", "balance", 500) == b"OK" and second("WATCH", "balance") == b"OK"
    reply = first.pipe([("MULTI",), ("SET", "balance", 70), ("EXEC",)])[-1]
    balance = second("GET", "balance")
    verdict(
        balance == b"500", f"after another client set 500, EXEC gives {reply}, and the balance is {balance}"
    )
