"""A user whom only a feeder has let in is not in the audit.

Promise: the command log records each change of users.
Trigger: a user is added, only the feeder reads the users file again, and the user reads the feed.
CONTROL=1: the router reads it too.
"""

import os
import signal
import time

from kit import Cluster, Conn, isolate, now, until, verdict
from kit_feed import archive_all, feed_address

isolate()

PASSWORD = "a-long-password-0123456789"
with Cluster(nodes=3, racks=3, feeders=1) as c:
    archive_all(c)
    add = ("add", "mirror", "--read-only", "--password-stdin")
    c.cli("user", "--users", c.dir / "users.toml", *add, input=PASSWORD, check=True)
    c.send(["feeder1", *["router1"] * bool(os.environ.get("CONTROL"))], signal.SIGHUP)
    reader = Conn(feed_address(c), c.password)
    until(lambda: reader("AUTH", "mirror", PASSWORD) == b"OK", 30, "the feeder lets the user in")
    deadline = now() + 20
    while not (is_listed := "mirror" in c.cli("audit", "--list").stdout) and now() < deadline:
        time.sleep(1)
    verdict(is_listed, f"the audit {'names' if is_listed else 'omits'} the user")
