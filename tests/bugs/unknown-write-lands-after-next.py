"""A plain SET that got UNKNOWN lands after the connection's next acknowledged write to its tag.

Promise: "After UNKNOWN, never later than the connection's next acknowledged write to its tag." Only a command
that itself has several tags gets the weaker promise, which goes by keys.
Trigger: `SET {alice}:status paid` is pipelined behind a payment from Alice to a bank, while the network holds up what
the router sends to the bank's range. Both get UNKNOWN. The connection then writes another key of Alice's, which is acknowledged.
A snapshot is made through a second router, which then stops. The held bytes then arrive.
Expected: the SET is in that snapshot, or never lands (or the later write is refused).
Happens: the snapshot has the later write and lacks the SET, and the SET lands seconds afterwards. The router had
joined the SET to the payment's transaction, so only its key is locked, and nothing fences its tag.
CONTROL=1: the SET is not pipelined behind the payment.
"""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time

from kit import Cluster, Err, isolate, until, verdict

isolate()

flowing = threading.Event()
flowing.set()


def pump(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            flowing.wait()
            sink.sendall(data)


def relay(listener: socket.socket, port: int) -> None:
    links = []  # None is closed: the network loses a reset.
    while True:
        links.append(ends := (listener.accept()[0], socket.create_connection(("127.0.0.1", port))))
        for pair in (ends, ends[::-1]):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=pair, daemon=True).start()


def put_proxies(c: Cluster, router: str, nodes: list[str]) -> None:
    """Only this router's links to these nodes go through them."""
    rules, group = "", 5000 + list(c.processes).index(router)
    for port in (int(c.processes[node]["address"].rsplit(":", 1)[1]) for node in nodes):
        listener = socket.create_server(("127.0.0.1", port + 1000))
        threading.Thread(target=relay, args=(listener, port), daemon=True).start()
        rules += f"meta skgid {group} tcp dport {port} redirect to :{port + 1000}\n"
    table = "table ip proxies { chain out { type nat hook output priority 0\n%s}\n}\n" % rules
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
    c.prepare_cuts([router])


with Cluster(nodes=9, racks=9, ranges=16, routers=2, dead_after="10m", balance_moves_per_minute=0) as c:
    near = set(c.ask("locate", "{alice}")["voters"])
    places = {key: c.ask("locate", key)["voters"] for key in (f"key:{digit:x}1" for digit in range(15))}
    bank = next(key for key, voters in places.items() if not near & set(voters))
    put_proxies(c, "router1", places[bank])
    client, other = c.conn(0), c.conn(1)
    until(lambda: client("GET", bank) is None and client("GET", "{alice}") is None, 20, "the router")
    # The bank becomes the busiest key, and so the home of payments.
    for number in range(100):
        assert client("ATOMIC", "ADD", bank, 1, "ADD", f"{{other{number}}}", 1) == []
    time.sleep(0.1)

    payment, status = (
        ("ATOMIC", "ADJUST", "{alice}:balance", -30, "ADD", bank, 30),
        ("SET", "{alice}:status", "paid"),
    )
    if os.environ.get("CONTROL"):
        print(client(*status))
    flowing.clear()
    replies = client.pipe([payment] if os.environ.get("CONTROL") else [payment, status])
    print(replies)
    later = client("SET", "{alice}:fence", 1)
    token = other("SNAPSHOT", "CREATE")
    if later != b"OK" or isinstance(token, Err):
        verdict(True, f"a later step was refused: {later}, {token}")
    then = other("AT", token, "MGET", "{alice}:status", "{alice}:fence")
    c.stop(["router2"], signal.SIGTERM)
    flowing.set()

    time.sleep(8)
    until(lambda: not isinstance(client("GET", "{alice}:status"), Err), 30, "the lock's end")
    finally_ = client("GET", "{alice}:status")
    verdict(
        then[0] == finally_, f"after the later write, [status, fence] were {then}; now status is {finally_}"
    )
