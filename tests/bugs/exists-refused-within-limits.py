"""EXISTS of 1,000 keys of 20 kB each is refused if they lie in one range, although no tag is near its limit.

Promise: A command may name 1,000 tags, whose stored values add up to 16 MiB at most in any tag. A key without a
tag counts as a tag of its own.
Trigger: EXISTS of 1,000 untagged keys with values of 20,000 bytes, in one range.
Expected: 1000, as the previous release answers.
Happens: ERR, for good. A read across tags gives each range one command, and the limit is applied to that.
CONTROL=1: the same keys lie in two ranges.
"""

import os

from kit import isolate, until, verdict
from kit_transactions_lab import divided

isolate()

with divided("doc:500" if os.environ.get("CONTROL") else "z") as c:
    conn, keys = c.conn(), [f"doc:{n:03}" for n in range(1000)]
    for key in keys:
        until(lambda: conn("SET", key, os.urandom(20_000)) == b"OK", 20, "a write")
    count = conn("EXISTS", *keys)
    verdict(count == len(keys), f"EXISTS gave {count}")
