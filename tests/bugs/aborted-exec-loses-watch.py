"""An `EXEC` that gets an error has used up its watches, and "the same commands abort if you send them again without one".

Trigger: the user's password is changed while its watched transaction is open. The client logs in again, and its `EXEC`
gets EXECABORT. Another client has made a deposit. The first sends MULTI ... EXEC again.
Got: it runs unguarded, and overwrites the deposit. CONTROL=1 logs in again only after the `EXEC`, which gets NOAUTH.
"""

import os
import signal
import time

from kit import Cluster, Conn, Err, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:

    def user(*words: str) -> str:
        password = c.cli("user", "--users", c.dir / "users.toml", *words).stdout.split()[-1]
        c.send(["router1"], signal.SIGHUP)
        time.sleep(1)
        return password

    first, second = Conn(c.routers[0], "teller", user("add", "teller")), c.conn()
    until(lambda: first("SET", "{a}balance", 100) == b"OK", 20, "the range serves")
    assert first("WATCH", "{a}balance") == b"OK"
    debit = [("MULTI",), ("SET", "{a}balance", int(first("GET", "{a}balance")) - 30), ("EXEC",)]
    assert first(*debit[0]) == b"OK"
    login = ("AUTH", "teller", user("password", "teller"))
    assert first(*debit[1]).startswith("NOAUTH")
    if os.environ.get("CONTROL"):
        refusal = first.pipe([debit[2], login])[0]
    else:
        refusal = first.pipe([login, debit[1], debit[2]])[-1]
    assert isinstance(refusal, Err), refusal
    assert second("INCRBY", "{a}balance", 1000) == 1100
    reply, balance = first.pipe(debit)[-1], second("GET", "{a}balance")
    verdict(
        balance == b"1100",
        f"after {refusal.split()[0]}, EXEC gave {reply}, and 100 + 1000 - 30 has become {balance}",
    )
