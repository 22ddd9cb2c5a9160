"""A repeat of a ONCE write that was made still gets ERR if its transaction also has a read.

Promise: a repeat gets the first reply, and ERR means that the write did not happen.
Trigger: MULTI, a ONCE write across tags that replaces five placeholders with 1 MiB each under EQUALS, a GET, and EXEC, as
redis-py's `pipeline()` sends them. It succeeds. The client sends it again, as it must after UNKNOWN.
Expected: the first reply.
Happens: "ERR command is too large". The router looks the ids up only if every command of the transaction has one.
CONTROL=1: no GET.
"""

import os

from kit import isolate, until, verdict
from kit_transactions_lab import divided, mset

isolate()

with divided("{m") as c:
    conn, files = c.conn(), [f"{{bank{n}}}file" for n in range(5)]
    until(lambda: conn(*mset(files, "pending")) == b"OK", 20, "the ranges serve")
    steps = [word for key in files for word in ("EQUALS", key, "pending", "SET", key, os.urandom(1 << 20))]
    write = ("ONCE", "run-17", "ATOMIC", *steps, "ADJUST", "{z}settled", 500)
    reads = [] if os.environ.get("CONTROL") else [("GET", "{z}settled")]
    first, repeat = (conn.pipe([("MULTI",), write, *reads, ("EXEC",)])[-1] for _ in range(2))
    assert isinstance(first, list), first
    verdict(repeat == first, f"first {first}, balance {conn('GET', '{z}settled')}, repeat {repeat}")
