"""The feed shows a user the ONCE id of a command that names none of its keys.

Promise: Clients read the feed within their rights. Only users who share a tag share its ONCE ids.
Trigger: one MULTI has a ONCE write to {alice}, and a plain write to {bob}. A user may read only {bob}.
Expected: that user's record has the write to {bob}, and no id.
Happens: the record also has Alice's id, as if it were that of the write to {bob}.
CONTROL=1: the two writes are sent without MULTI.
"""

import os
import signal
import time

from kit import Cluster, Conn, isolate, until, verdict
from kit_feed import feed_address

isolate()

PASSWORD, ID = "a-long-password-for-bob-0123456789", b"alice-invoice-17"
with Cluster(nodes=3, racks=3, ranges=2, feeders=1) as c:
    add = ("user", "--users", c.dir / "users.toml", "add", "bob", "--prefix", "{bob}", "--password-stdin")
    c.cli(*add, input=PASSWORD, check=True)
    c.send(["feeder1"], signal.SIGHUP)
    bob = Conn(feed_address(c))
    time.sleep(1)
    until(lambda: bob("AUTH", "bob", PASSWORD) == b"OK", 30, "the new user")
    writes: list[tuple[object, ...]] = [("ONCE", ID, "SET", "{alice}:x", 1), ("SET", "{bob}:y", 2)]
    c.conn().pipe(writes if os.environ.get("CONTROL") else [("MULTI",), *writes, ("EXEC",)])

    def records() -> list[list[bytes]]:
        return [fields for _, fields in bob("XRANGE", "feed:", "-", "+") if b"op1" in fields]

    until(records, 30, "the record")
    verdict(not any(ID in fields for fields in records()), f"Bob is shown {records()}")
