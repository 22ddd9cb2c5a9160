"""`can-stop` and `health` count a router that has had SIGTERM and refuses every connection.

Promise: `can-stop` succeeds only if a router would be left (O1), and `health` lists `no-router` while none serves (O13).
Trigger: router1 gets SIGTERM while one client reads its replies slowly, so its stop lasts, for up to five minutes.
Happens: its port is closed, but it goes on telling the approvers that it serves. `can-stop router2` says "safe to stop".
Once router2 is stopped no client can connect, and `health` has only a warning about router2.
An idle connection is enough for the first 10 s.
CONTROL=1: there is no client, so router1 ends at once.
"""

import contextlib
import os
import signal
import threading
import time

from kit import Cluster, enc, isolate, verdict

isolate()


def accepts(c: Cluster, router: int) -> bool:
    try:
        return bool(c.conn(router, timeout=2)("PING") == b"PONG")
    except OSError:
        return False


with Cluster(nodes=3, racks=3, ranges=2, routers=2, memory="128MiB") as c:
    client = c.conn(0)
    assert client("SET", "statement", b"x" * 500_000) == b"OK"

    def read_slowly() -> None:
        with contextlib.suppress(OSError):
            while client.socket.recv(100_000):
                time.sleep(0.1)

    if os.environ.get("CONTROL"):
        client.close()
    else:
        client.socket.sendall(enc("GET", "statement") * 60)
        threading.Thread(target=read_slowly, daemon=True).start()
        time.sleep(0.5)
    c.send(["router1"], signal.SIGTERM)
    time.sleep(6)
    assert not accepts(c, 0)
    before, is_safe = c.cli("health").returncode, c.cli("can-stop", "router2").returncode == 0
    c.stop(["router2"], signal.SIGTERM)
    time.sleep(6)
    assert not accepts(c, 0) and not accepts(c, 1)
    codes = [problem["code"] for problem in c.ask("health")["problems"]]
    verdict(
        before and not is_safe and "no-router" in codes,
        f"beside router1's closed port, health exits {before} and can-stop router2 succeeds: {is_safe}. "
        f"With both ports closed, health lists {codes}",
    )
