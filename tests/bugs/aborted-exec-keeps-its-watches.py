"""An EXEC that a change of rights aborts keeps its watches, so a later transaction that watches nothing gets nil.

Promise: "An EXEC uses up its watches even if it fails" (docs/use/commands.md), and EXEC answers nil only for a watched
key. The router's own notes say that redis-rs takes nil for success unless it is watching.
Trigger: a user watches a key and queues a write. It loses that write's prefix, with SIGHUP, and EXEC gets EXECABORT.
Someone changes the key. The connection, as from a pool, then runs a plain MULTI and EXEC on keys that it may write.
Expected: that transaction runs, or gets an error.
Happens: it gets nil, and writes nothing.
CONTROL=1: the user loses the prefix before the write is queued. EXEC gets the same EXECABORT.
"""

import signal

from kit import Cluster, Conn, Err, isolate, until, verdict
from kit_clients_lab import CONTROL, add_user

isolate()
with Cluster(nodes=3, racks=3, ranges=1) as c:
    login, users = add_user(c, "teller", "--prefix", "{alice}", "--prefix", "{north}"), c.dir / "users.toml"

    def narrow() -> None:
        users.write_text(users.read_text().replace("{north}", "{south}"))
        c.send(["router1"], signal.SIGHUP)
        until(
            lambda: all(isinstance(Conn(c.routers[0], *login)("GET", "{north}"), Err) for _ in range(20)),
            10,
            "new rights",
        )

    teller = Conn(c.routers[0], *login)
    assert teller.pipe([("WATCH", "{alice}:limit"), ("MULTI",)]) == [b"OK", b"OK"]
    if CONTROL:
        narrow()
    teller("SET", "{north}:note", 1)
    narrow()
    aborted = teller("EXEC")
    assert str(aborted).startswith("EXECABORT"), aborted
    assert c.conn()("SET", "{alice}:limit", 5) == b"OK"
    *_, reply = teller.pipe([("MULTI",), ("INCRBY", "{alice}:balance", 100), ("EXEC",)])
    verdict(
        reply is not None,
        f"the next EXEC, with no WATCH, got {reply}; the balance is {teller('GET', '{alice}:balance')}",
    )
