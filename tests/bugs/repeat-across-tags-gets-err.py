"""A repeat of a ONCE write across tags gets ERR, although the write was made.

Promise: A repeat gets the first reply. ERR means that the write did not happen, and the request must change.
Trigger: a write across tags replaces five placeholders with documents of 1 MiB, each under an EQUALS condition. It
succeeds. The client sends the same command again, as it must after UNKNOWN or a lost connection.
Expected: the repeat gets the first reply.
Happens: "ERR command is too large ..., counting the values that it reads". The router fetches the keys' present values,
which the write itself has made large, and checks the limit before anything looks at the id.
CONTROL=1: all the keys have one tag.
"""

import os

from kit import Err, isolate, until, verdict
from kit_transactions_lab import divided, mset

isolate()

with divided("{m") as c:
    conn = c.conn()
    tags = ["{z}"] * 5 if os.environ.get("CONTROL") else [f"{{bank{n}}}" for n in range(5)]
    files = [f"{tag}file:{n}" for n, tag in enumerate(tags)]
    until(lambda: conn(*mset(files, "pending")) == b"OK", 20, "the ranges serve")
    steps = [word for key in files for word in ("EQUALS", key, "pending", "SET", key, os.urandom(1 << 20))]
    command = ("ONCE", "run-17", "ATOMIC", *steps, "ADJUST", "{z}settled", 500)

    first = conn(*command)
    if isinstance(first, Err):
        verdict(conn("GET", "{z}settled") is None, f"the write itself is refused: {first}")
    repeat = conn(*command)
    verdict(repeat == first, f"first {first}, balance {conn('GET', '{z}settled')}, repeat {repeat}")
