"""As `held-replies-make-go-redis-resend`, with replies that the fix does not shed.

Promise: no error or delay of a running router makes go-redis resend a write that succeeded (docs/use/clients.md).
Trigger: a pipeline has a GET of a range that is down, a debit in a sound one, and then by KIND: `exec`, four transactions that
read 5 MiB each, or `getdel`, 20 GETDELs of 1 MiB, at 100 Mbit/s; or `small`, 4,000 GETs of 600 bytes at 10 Mbit/s.
Expected: one debit.
Happens: the replies wait 3.75 s behind the stuck read, and then need 2 s.
CONTROL=1: no range is down. The link is the same.
"""

import contextlib
import json
import os
import socket
import threading
import time

from kit import Cluster, Conn, enc, isolate, now, until, verdict

isolate()
KIND = os.environ.get("KIND", "exec")
BYTES_PER_S = (10 if KIND == "small" else 100) * 125_000


def pump(source: socket.socket, sink: socket.socket) -> None:
    free_at = now()
    with contextlib.suppress(OSError), sink:
        while data := source.recv(1 << 18):
            free_at = max(free_at, now() - 0.05) + len(data) / BYTES_PER_S
            time.sleep(max(0, free_at - now()))
            sink.sendall(data)


def link(listener: socket.socket, router: str) -> None:
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", int(router.rpartition(":")[2])))
        for pair in (ends, ends[::-1]):
            threading.Thread(target=pump, args=pair, daemon=True).start()


def as_go_redis(address: str, password: str, commands: list[tuple[str, ...]]) -> None:
    for _ in range(4):
        conn = Conn(address, password)
        conn.pipe(
            [
                ("client", "setinfo", "LIB-NAME", "go-redis(,go1.26)"),
                ("client", "setinfo", "LIB-VER", "9.24.1"),
            ]
        )
        conn.socket.sendall(b"".join(enc(*words) for words in commands))
        began = now()
        in_time = all((conn.read(), now() < began + 5)[1] for _ in commands)
        conn.close()
        print(f"the replies {'came in' if in_time else 'had not come after'} {now() - began:.1f} s")
        if in_time:
            return


with Cluster(nodes=6, racks=3, ranges=16, dead_after="10m", balance_moves_per_minute=0) as c:
    voters = {key: set(c.ask("locate", key)["voters"]) for key in (f"key:{n:x}8" for n in range(16))}
    down = "key:08"
    killed = sorted(voters[down])[:2]
    sound = next(key for key, names in voters.items() if len(names & set(killed)) < 2)
    if not os.environ.get("CONTROL"):
        c.stop(killed)
    onlooker, balance, large = c.conn(), sound + "balance", sound + "statement"
    until(
        lambda: (
            onlooker("SET", balance, 1000)
            == onlooker("SET", large, b"s" * (600 if KIND == "small" else 1 << 20))
            == b"OK"
        ),
        30,
        "the sound range",
    )
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=link, args=(listener, c.routers[0]), daemon=True).start()
    address = f"127.0.0.1:{listener.getsockname()[1]}"
    debit, read = ("decrby", balance, "30"), ("get", large)
    rest = {
        "exec": [debit, *[("multi",), *[read] * 5, ("incr", sound + "views"), ("exec",)] * 4],
        "getdel": [debit, *[("getdel", f"{large}{n}") for n in range(20)]],
        "small": [debit, *[read] * 4000],
    }[KIND]
    for n in range(20 * (KIND == "getdel")):
        assert onlooker("SET", f"{large}{n}", b"s" * (1 << 20)) == b"OK"
    commands: list[tuple[str, ...]] = [("get", down), *rest]
    if program := os.environ.get("GO"):
        (c.scratch / "commands").write_text(json.dumps(commands))
        c.spawn([program, address, c.password, "commands"]).wait()
    else:
        as_go_redis(address, c.password, commands)
    final = onlooker("GET", balance)
    verdict(final == b"970", f"one debit of 30 took the balance from 1000 to {final!r}")
