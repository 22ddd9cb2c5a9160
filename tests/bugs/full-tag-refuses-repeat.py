"""A repeat under ONCE gets the first reply, and the example ledger never reports a made payment as failed.

Trigger: a debit is made, and its tag becomes full before the debit is sent again, as after a lost reply.
Got: the repeat gets TAGFULL, which `Ledger.debit` raises, although the money has left. It writes nothing, so it
needs no room. DISKFULL takes the same path. CONTROL=1 does not fill the tag.
"""

import os
import sys
import time
from pathlib import Path

import redis

import kit
from kit import Cluster, Err, isolate, until, verdict

isolate()
sys.path.insert(0, str(Path(kit.__file__).resolve().parents[2] / "examples/ledger"))
Ledger = __import__("ledger").Ledger

with Cluster(nodes=3, racks=3, ranges=1, range_bytes="256KiB") as c:
    ledger, conn = Ledger(c.routers, c.password), c.conn()
    ledger.open_account("alice", 100)
    first = ledger.debit("rent", "alice", 30, "landlord")

    def is_full() -> bool:
        reply = conn("SET", f"{{alice}}:note:{time.time_ns()}", "x" * 50_000)
        return isinstance(reply, Err) and reply.startswith("TAGFULL")

    if not os.environ.get("CONTROL"):
        until(is_full, 60, "a full tag")
    try:
        repeat = ledger.debit("rent", "alice", 30, "landlord")
    except redis.ResponseError as error:
        repeat = error
    verdict(repeat == first, f"the debit left {first}, and its repeat gave: {repeat}")
