"""One DELRANGE behind a declined transaction keeps a range from ever being repaired after one node's loss.

Promise: a lost node is repaired unaided. A snapshot reads the same across purges.
Trigger: one node is lost, and a snapshot is open. A transaction across tags locks 400 records of one customer and is
declined. A DELRANGE of that customer is logged right behind the unlock.
Expected: the range gets a third copy soon after `dead_after`.
Happens: the leader keeps none of the 400 old values and its follower keeps all, which is more than a range can
dispute. The two never give the same image, so the range stays on two copies (`repair-held`), even after the
snapshot is dropped. The cause is that of purge-behind-lock-disputes-snapshot.py.
CONTROL=1: each purge is sent after the locks have gone.
"""

import os
import signal
import time

from kit import Cluster, Conn, enc, isolate, now, until, verdict

isolate()

CUSTOMERS, RECORDS, PASSWORD = 40, 400, "p" * 24

with Cluster(nodes=4, racks=4, ranges=2, dead_after="12s") as c:
    add = ("add", "purger", "--delete-spans", "--password-stdin")
    c.cli("user", "--users", c.dir / "users.toml", *add, input=PASSWORD, check=True)
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    purger, payer = Conn(c.routers[0], "purger", PASSWORD), c.conn()
    tags = [f"{{c{number:03}}}" for number in range(CUSTOMERS)]
    sets = lambda tag: [word for record in range(RECORDS) for word in ("SET", f"{tag}:{record}", 5)]
    for tag in tags:
        assert payer("ATOMIC", *sets(tag)) == []
    # The bank becomes the busiest key, so transactions lock the customer.
    for number in range(60):
        assert payer("ATOMIC", "ADD", "bank", 1, "ADD", f"{{other{number}}}", 1) == []
    token = purger("SNAPSHOT", "CREATE")
    assert isinstance(token, bytes), token
    place = c.ask("locate", tags[0])
    lost = next(name for name in place["voters"] if name != place["leader"])
    c.stop([lost])
    time.sleep(1.5)

    for number, tag in enumerate(tags):
        payer.socket.sendall(enc("ATOMIC", "ADJUST", "bank", -3000, "MIN", 0, *sets(tag)))
        if os.environ.get("CONTROL"):
            payer.read()
            purger("GET", f"{tag}:0")
            time.sleep(0.05)
        time.sleep(0.0005 * (1 + number % 8))
        began = now()
        purger("DELRANGE", tag, f"{tag}~")
        if not os.environ.get("CONTROL"):
            payer.read()
            if now() - began > 0.45:  # Its follower has dissented.
                break

    is_dead = lambda: any(it["name"] == lost and it["state"] == "dead" for it in c.ask("status")["nodes"])
    until(is_dead, 40, "the node's death")
    print("SNAPSHOT DROP:", purger("SNAPSHOT", "DROP", token))
    deadline = now() + 60
    while (short := c.ask("status")["under_replicated"]) and now() < deadline:
        time.sleep(1)
    print("alerts:", sorted({alert["kind"] for alert in c.ask("alerts")}))
    verdict(
        not short,
        f"{short} ranges are short of copies {60 - deadline + now():.0f} s after the death of {lost}",
    )
