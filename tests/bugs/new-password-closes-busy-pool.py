"""A new password makes a router close a busy user's connections in mid-pipeline, so redis-py posts twice.

Promise: no error or delay of a running router makes a listed client resend a write that succeeded.
Trigger: redis-py sends a long pipeline that begins with an INCR. Its user gets a new password meanwhile, which
redis-py's credential provider knows too. The user's 400 other connections are each in a pipeline of 4,000 reads.
Expected: the rest of the pipeline is answered, if only with NOAUTHANYMORE, and the counter is raised once.
Happens: all those connections now count as clients without a login, at up to 256 KiB each for their traffic. Past
64 MiB the oldest are closed, with replies owed. redis-py logs in again, resends the pipeline, and raises no error.
CONTROL=1: there are 200 other connections, which stay within that budget.
"""

import contextlib
import multiprocessing
import re
import signal
import socket
import threading
import time

import redis

from kit import Cluster, Conn, enc, isolate, until, verdict
from kit_clients_lab import CONTROL, add_user

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    admin, login = c.conn(), list(add_user(c, "teller"))

    class Vault(redis.CredentialProvider):
        def get_credentials(self) -> tuple[str, str]:
            return login[0], login[1]

    host, port = c.routers[0].split(":")
    client = redis.Redis(host, int(port), credential_provider=Vault())
    client.ping()
    others = [Conn(c.routers[0], *login, timeout=None).socket for _ in range(200 if CONTROL else 400)]
    password = c.cli("user", "--users", c.dir / "users.toml", "password", "teller").stdout.split()[-1]

    def fetch() -> None:
        while not time.sleep(0.02):
            for other in others:
                with contextlib.suppress(OSError):
                    other.recv(1 << 20, socket.MSG_DONTWAIT)

    multiprocessing.get_context("fork").Process(target=fetch, daemon=True).start()
    pipeline = client.pipeline(transaction=False)
    pipeline.incr("{alice}:balance")
    for _ in range(60_000):
        pipeline.execute_command("RANGE", "{alice}:record:", "{alice}:record;")

    def post() -> None:
        try:
            pipeline.execute()
            print("the pipeline raised no error")
        except redis.RedisError as error:
            print("the pipeline raised:", str(error)[-80:])

    poster = threading.Thread(target=post, daemon=True)
    poster.start()
    until(lambda: admin("GET", "{alice}:balance") == b"1", 20, "the pipeline has begun")
    for other in others:
        other.sendall(enc("RANGE", "{bank}:s", "{bank}:t") * 4000)
    login[1] = password
    c.send(["router1"], signal.SIGHUP)
    poster.join(60)
    until(lambda: isinstance(admin("GET", "{alice}:balance"), bytes), 20, "the router is idle again")
    evicted = re.findall(r"evicted_clients:(\d+)", admin("INFO").decode())[0]
    balance = int(admin("GET", "{alice}:balance"))
    assert balance == 1 or evicted != "0", "the client timed out by itself"
    verdict(
        balance == 1, f"the router closed {evicted} connections, and one INCR left the counter at {balance}"
    )
