"""The feed shows a user with `{*}` prefixes a DELRANGE that is wider than it was, so its copy loses live keys.

Promise: a record is one command, less any keys that the user may not read. A `delrange` has deleted the keys from its
key up to its value (docs/operate/feed.md).
Trigger: a consumer's user may read `{*}:balance` and `{*}:entry:`. Closed accounts are purged with
`DELRANGE {acct100} {acct200}`, which leaves {acct200} alone.
Expected: replaying the consumer's records gives the cluster's data.
Happens: it is shown `delrange {acct100}:entry: {acct200}:entry:`, which covers {acct200}:balance. Each end of the span is
moved to the prefix within its tag, even if that lies outside the span.
CONTROL=1: the user may read every key.
"""

import os
import signal
import time

from kit import Cluster, Conn, isolate, until, verdict
from kit_feed import feed_address

isolate()

PASSWORD = "a-long-password-0123456789"
rights = [] if os.environ.get("CONTROL") else ["--prefix", "{*}:balance", "--prefix", "{*}:entry:"]
with Cluster(nodes=3, racks=3, ranges=2, feeders=1) as c:
    for user in (["mirror", "--read-only", *rights], ["purger", "--delete-spans"]):
        c.cli(
            "user",
            "--users",
            c.dir / "users.toml",
            "add",
            *user,
            "--password-stdin",
            input=PASSWORD,
            check=True,
        )
    c.send(["router1", "feeder1"], signal.SIGHUP)
    time.sleep(2)
    client, reader = Conn(c.routers[0], "purger", PASSWORD), Conn(feed_address(c), "mirror", PASSWORD)

    keys = [
        b"{acct%d}:%s" % (account, it) for account in (99, 100, 199, 200) for it in (b"balance", b"entry:1")
    ]
    assert set(client.pipe([("SET", key, 70) for key in keys])) == {b"OK"}
    assert client("DELRANGE", "{acct100}", "{acct200}") == b"OK"
    assert client("SET", "{last}:balance", 1) == b"OK"
    entries = lambda: [fields for _, fields in reader("XRANGE", "feed:", "-", "+")]
    until(lambda: any(b"{last}:balance" in fields for fields in entries()), 30, "the records")

    mirror: set[bytes] = set()
    for fields in entries():
        for op, key, value in zip(fields[1::6], fields[3::6], fields[5::6]):
            if op == b"delrange":
                print("shown: delrange", key.decode(), value.decode())
                mirror = {it for it in mirror if not key <= it < value}
            else:
                mirror.add(key)
    wrong = [key.decode() for key in keys if client("EXISTS", key) != (key in mirror)]
    verdict(not wrong, f"the consumer's copy differs from the cluster in {wrong}")
