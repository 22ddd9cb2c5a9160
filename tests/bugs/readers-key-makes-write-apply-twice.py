"""A reader's key makes a router's retry apply a client's write twice.

Promise: docs/trust/threat-model.md: with a stolen reader's key, data is safe. docs/internals/architecture.md: a router's
own retry never applies twice. The brief: each key is linearizable while at most one copy fails.
Trigger: the reader takes a router's session number from the command log, where the record of any DELRANGE has it. It
seals its own requests under that session. Meanwhile a leader crashes between committing an INCRBY and replying.
Expected: one INCRBY of 100 adds 100.
Happens: it adds 200, and is acknowledged. Ranges keep sessions by number alone, whoever sends. The reader's request says
that the session's earlier writes are settled, so the copies drop the reply and then swear that the write never ran.
CONTROL=1: the same crash and the same backup, which keeps its own session.
"""

import os
import re
import signal
import struct
import subprocess
import time

from kit import Cluster, Err, enc, isolate, now, until, verdict
from kit_control_lab import let_finish, paused_backup, places
from kit_operators import fill, must, patiently

isolate()

NUMBER = rb"[\x80-\xff]{6,9}[\x01-\x7f]"  # A long one, as the log spells it.


def number(spelled: bytes) -> bytes:
    return struct.pack("Q", sum((byte & 0x7F) << 7 * at for at, byte in enumerate(spelled)))


def session_in_log(c: Cluster, pattern: bytes) -> bytes:
    """Reads the log with the reader's key."""
    start = now()
    while now() - start < 10:
        must(c.cli("audit", "--key", c.dir / "keys/backup.key", "--export", log := c.scratch / f"log{now()}"))
        if found := re.search(pattern, log.read_bytes(), re.DOTALL):
            return number(found[1])
        time.sleep(0.2)
    raise TimeoutError("set-up: the log shows no such session")


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)


def attempt(c: Cluster) -> tuple[object, int]:
    add = ("user", "--users", c.dir / "users.toml", "add", "ledger", "--delete-spans", "--password-stdin")
    must(c.cli(*add, input=c.password))
    c.send(["router1"], signal.SIGHUP)
    conn = c.conn()
    until(lambda: conn("AUTH", "ledger", c.password) == b"OK", 10, "the user")
    fill(conn, ((f"a{count}", os.urandom(50_000)) for count in range(600)))
    assert conn("SET", "balance", 0) == b"OK" and not isinstance(conn("DELRANGE", "old-a", "old-z"), Err)
    routers = session_in_log(c, b"(" + NUMBER + b")" + NUMBER + b"\x05old-a")

    backup = paused_backup(
        c, lambda place: [it for it in place.glob("*") if not re.match("claim|plan", it.name)]
    )
    own = session_in_log(c, b"\x01\x01[\x00-\x20](" + NUMBER + b")\x01\x00")
    changed = [
        os.pwrite(memory.fileno(), own if os.environ.get("CONTROL") else routers, at)
        for memory, at in places(backup.pid, own)
    ]
    assert changed, "the backup's session was not found"

    # The leader's reply is lost with its machine.
    leader, router = c.ask("locate", "balance")["leader"], c.processes["router1"]["pid"]
    address, sockets = c.processes[leader]["address"], subprocess.check_output(["ss", "-Htnp"], text=True)
    ports = re.findall(rf":(\d+) +{address} .*pid={router},", sockets)
    assert conn("SET", "warm", 1) == b"OK"
    nft(
        "table inet lost { chain in { type filter hook input priority 0; tcp dport { %s } drop; }; }"
        % ",".join(ports)
    )
    conn.socket.sendall(enc("INCRBY", "balance", 100))
    time.sleep(0.05)
    let_finish(backup, 1.5)
    c.stop([leader])
    nft("delete table inet lost")

    reply, balance = conn.read(), patiently(c, 20, "GET", "balance")
    assert not isinstance(balance, Err), balance
    return reply, int(balance)


for _ in range(4):  # The reader's request must come between the commit and the retry.
    with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB", dead_after="60s") as cluster:
        reply, balance = attempt(cluster)
    if balance > 100:
        break
    time.sleep(1)
verdict(balance <= 100, f"one INCRBY of 100 got the reply {reply}, and the balance went from 0 to {balance}")
