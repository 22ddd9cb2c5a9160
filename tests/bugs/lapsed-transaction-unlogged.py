"""A transaction that is refused because its user has lost a right leaves no line in the access log.

Promise: "A router logs every login, refusal and DELRANGE" (docs/use/clients.md).
Trigger: a user queues a write, is made read-only with SIGHUP, and sends EXEC. The router has --log-writes.
Expected: the EXEC is refused, and the log has a `refused` line for that user.
Happens: it gets "EXECABORT ... because of previous errors", though it has had none, and the log has nothing.
CONTROL=1: the write is queued after the change.
"""

import json
import signal
import time

from kit import Cluster, Conn, Err, isolate, until, verdict
from kit_clients_lab import CONTROL, add_user

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    login, users = add_user(c, "teller"), ("user", "--users", c.dir / "users.toml")
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", "--log-writes")
    log = c.processes["router1"]["log"]
    until(lambda: open(log).read().count("serving clients") == 2, 20, "the router")
    teller, queue = Conn(c.routers[0], *login), [("MULTI",), ("SET", "{alice}:balance", 0)]
    if not CONTROL:
        teller.pipe(queue)
    assert c.cli(*users, "remove", "teller").returncode == 0
    assert c.cli(*users, "add", "teller", "--read-only", "--password-stdin", input=login[1]).returncode == 0
    c.send(["router1"], signal.SIGHUP)
    time.sleep(2)
    if CONTROL:
        teller.pipe(queue)
    assert isinstance(reply := teller("EXEC"), Err), reply
    time.sleep(1)
    lines = [line["message"] for line in map(json.loads, open(log)) if line.get("user") == "teller"]
    verdict("refused" in lines, f"EXEC got {reply!r}, and the log has {lines}")
