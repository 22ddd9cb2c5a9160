"""After a settlement, the feed and a promoted standby lack half of an acknowledged payment, with no gap.

Promise: The feed has each write once, in a serial order, and `standby promote --after` loses nothing.
Trigger: a balance is altered in one copy's memory while a third voter is down, so it becomes disputed. A payment
across tags has locked the balance just before, and commits just after, because a node of its home pauses. Its share
waits for the dispute. Operators keep the right version.
Expected: the promoted standby has the first cluster's balances.
Happens: the settlement is in the feed as `set`, after the payment's record, with a value that lacks its share. The
first cluster then adds the share, which makes no record. So the standby has the debit and lacks the credit.
CONTROL=1: the same dispute and settlement, but the payment comes afterwards.
"""

import datetime
import os
import signal
import time

from kit import Cluster, Conn, enc, isolate, until, verdict
from kit_disputes import RIGHT, alter
from kit_feed import archive_all, feed_address, make_standby

isolate()

CONTROL = bool(os.environ.get("CONTROL"))

with (
    Cluster(nodes=5, racks=5, ranges=16, routers=2, feeders=1, dead_after="5s") as c,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    client, payer = c.conn(0), c.conn(1)
    voters = set(c.ask("locate", "pay")["voters"])
    homes = ((key, set(c.ask("locate", key)["voters"])) for key in (f"key:{at:x}8" for at in range(15)))
    customer, home = next(it for it in homes if it[1] != voters)
    away, pausing = min(voters & home), min(home - voters)
    sound, altered = voters - {away}
    payment = ("ONCE", "p-1", "ATOMIC", "ADJUST", customer, -30, "ADD", "pay", 30)
    assert payer("MSET", customer, 100, "pay", int(RIGHT) - 1234567) == b"OK"
    options = make_standby(c, standby)
    c.enact("hold", away, "--for", "10m")
    c.stop([away])
    time.sleep(6)
    assert payer("INCRBY", "pay", 1234567) == int(RIGHT)
    # A router makes the busiest tag the home.
    for number in range(60):
        assert payer("ATOMIC", "ADD", customer, 0, "SET", f"{customer}:{number}", 1) == []
    archive_all(c)

    if not CONTROL:
        c.send([pausing], signal.SIGSTOP)
        payer.socket.sendall(enc(*payment))
        time.sleep(0.05)
    alter(c.processes[altered]["pid"])
    # An addition shares the lock, and shows that the copies differ.
    client.socket.sendall(enc("ATOMIC", "ADD", "pay", 1))
    time.sleep(0.2)
    c.send([pausing], signal.SIGCONT)
    client.read()
    until(lambda: c.ask("disputes")["disputes"], 20, "the dispute")
    if not CONTROL:
        print("the payment got", payer.read(), "and the customer has", client("GET", customer))
    c.start(away)
    time.sleep(3)
    c.enact("settle", *[it["id"] for it in c.ask("disputes")["disputes"]], "--keep", sound)
    until(lambda: isinstance(client("GET", "pay"), bytes), 40, "the settlement")
    assert payer(*payment) == [70]

    first = client("MGET", customer, "pay")
    after = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
    print(standby.run("standby", "promote", *options, "--after", after, "--allow=unfenced"))
    c.run("feed", "verify", c.dir / "feed")
    print([it for _, it in Conn(feed_address(c), c.password)("XRANGE", "feed:pay", "-", "+") if b"op1" in it])
    second = standby.conn()("MGET", customer, "pay")
    verdict(first == second, f"the balances are {first} in the first cluster, and {second} in the standby")
