"""A transaction of 2,601 keys is refused for naming more than 5,000.

Promise: One command or transaction may name 1,000 tags and 5,000 keys.
Trigger: an EXEC with 2,600 ONCE writes in one tag, and one write in a later tag.
Expected: it runs.
Happens: "ERR too many keys: a command or transaction may name 5000". Outside the home each id counts as a key. The
router picks the home by what it has lately seen written, so the same transaction can pass once and be refused when it
is repeated.
CONTROL=1: the other tag sorts first, so the large one is the home.
"""

import os

from kit import isolate, until, verdict
from kit_transactions_lab import divided

isolate()

with divided("{m") as c:
    conn, total = c.conn(), "{a}total" if os.environ.get("CONTROL") else "{z}total"
    until(lambda: conn("MGET", "a", "{z}") == [None, None], 20, "the ranges serve")
    postings = [("ONCE", n, "INCRBY", f"{{bank}}account:{n}", 5) for n in range(2600)]
    reply = conn.pipe([("MULTI",), *postings, ("ONCE", "run", "INCRBY", total, -13_000), ("EXEC",)])[-1]
    verdict(reply == [5] * 2600 + [-13_000], f"EXEC gave {str(reply)[:100]}")
