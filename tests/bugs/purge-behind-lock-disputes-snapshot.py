"""A DELRANGE that waits for a declined payment's lock leaves a snapshot's values DISPUTED, with no fault at all.

Promise: a snapshot reads the same across purges. Copies differ only if one was altered.
Trigger: a snapshot is open. A payment across tags locks a customer's balance and is declined, so its lock goes with
no change. A DELRANGE of that customer arrives meanwhile, and is logged right behind the unlock. No process fails.
Expected: `AT token GET` gives each old balance, and the copies stay alike.
Happens: the leader deletes the balance without keeping its old value, and the followers keep it. Sound nodes are
reported as `copy-diverged` ("replace its hardware"). Once two leaders in a row have done it, no copy can be
outvoted. The snapshot's reads, writes to those keys and every later backup then fail with DISPUTED, even after the
snapshot is dropped, until operators settle each row.
DOWN=1: one follower is down, and then a single such purge is enough.
CONTROL=1: each purge is sent after the payment's lock has gone.
"""

import os
import signal
import time

from kit import Cluster, Conn, enc, isolate, now, verdict

isolate()

CUSTOMERS, PASSWORD = 120, "p" * 24
DIFFER = {"answers-differ", "copy-diverged", "copies-disputed"}

with Cluster(nodes=3, racks=3, ranges=2, dead_after="10m") as c:
    add = ("add", "purger", "--delete-spans", "--password-stdin")
    c.cli("user", "--users", c.dir / "users.toml", *add, input=PASSWORD, check=True)
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    purger, payer = Conn(c.routers[0], "purger", PASSWORD), c.conn()
    tags = [f"{{c{number:03}}}" for number in range(CUSTOMERS)]
    assert set(purger.pipe([("SET", f"{tag}:balance", 5) for tag in tags])) == {b"OK"}
    # The bank becomes the busiest key, so payments lock the customer.
    for number in range(60):
        assert payer("ATOMIC", "ADD", "bank", 1, "ADD", f"{{other{number}}}", 1) == []
    token = purger("SNAPSHOT", "CREATE")
    assert isinstance(token, bytes), token
    if os.environ.get("DOWN"):
        place = c.ask("locate", tags[0])
        c.stop([name for name in place["voters"] if name != place["leader"]][:1])
        time.sleep(2)

    deadline, replies = now() + 25, {}
    for number, tag in enumerate(tags):
        payer.socket.sendall(enc("ATOMIC", "ADJUST", f"{tag}:balance", -30, "MIN", 0, "ADD", "bank", 30))
        if os.environ.get("CONTROL"):
            payer.read()
            purger("GET", f"{tag}:balance")
            time.sleep(0.05)
        due = now() + 0.0002 * (number % 5)
        while now() < due:
            pass
        replies[tag] = purger("DELRANGE", tag, f"{tag}~")
        if not os.environ.get("CONTROL"):
            payer.read()
        if now() > deadline:
            break

    time.sleep(8)
    values = purger.pipe([("AT", token, "GET", f"{tag}:balance") for tag in tags])
    wrong = [value for value in values if value != b"5"]
    alerts = sorted(
        {(alert["kind"], alert["culprit"] or "") for alert in c.ask("alerts") if alert["kind"] in DIFFER}
    )
    print("alerts:", alerts, "first wrong reply:", wrong[:1])
    left = [(tag, reply) for tag, reply in replies.items() if purger("GET", f"{tag}:balance") is not None]
    print("purges that left their key:", left[:5])
    purger("SNAPSHOT", "DROP", token)
    backup = c.cli("backup", "create", "--to", c.scratch / "backup") if "DISPUTED" in str(wrong) else None
    print("a later backup:", backup and backup.stderr[-200:])
    verdict(
        not wrong and not alerts,
        f"{len(wrong)} of {CUSTOMERS} balances cannot be read in the snapshot; {len(alerts)} alerts say that copies differ",
    )
