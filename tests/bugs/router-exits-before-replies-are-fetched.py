"""A router exits after SIGTERM while replies still lie in its socket, so redis-py debits twice.

Promise: "The router waits for every client to fetch its replies. It gives up 10 s after it could last write to one"
(docs/use/clients.md), so that a clean stop makes no client resend.
Trigger: redis-py, at its defaults, pipelines 20 debits and reads 1 MB of statements, over a link of 2 Mbit/s. The router gets
SIGTERM. Once it has exited its network goes too, as when its container is replaced or its host reboots. Here nftables
then drops its port's packets.
Expected: the router stays until the client has its replies, and each account is debited once.
Happens: the router exits a second after it has handed the last reply to its kernel, though the client is steadily
reading. redis-py times out, resends the whole pipeline to the other router, and raises no error.
CONTROL=1: the network outlives the router.
"""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import redis

from kit import Cluster, isolate, now, until, verdict

isolate()


def pump(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(16_000):
            time.sleep(len(data) / 250_000)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def balance(listener: socket.socket, ports: list[int]) -> None:
    """The first connection goes to the first router, and the next to the other. The link holds little."""
    for port in ports:
        ends = listener.accept()[0], socket.socket()
        ends[1].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64_000)
        ends[1].connect(("127.0.0.1", port))
        for pair in (ends, ends[::-1]):
            threading.Thread(target=pump, args=pair, daemon=True).start()


with Cluster(nodes=3, racks=3, routers=2) as c:
    ports = [int(router.rpartition(":")[2]) for router in c.routers]
    listener, onlooker = socket.create_server(("127.0.0.1", 0)), c.conn(1)
    threading.Thread(target=balance, args=(listener, ports), daemon=True).start()
    assert onlooker("SET", "statements", b"s" * 1_000_000) == b"OK"
    keys = [f"{{a{number}}}:balance" for number in range(20)]
    pipeline = redis.Redis(*listener.getsockname(), password=c.password).pipeline(transaction=False)  # type: ignore[misc]
    for key in keys:
        pipeline.decrby(key, 30)
    pipeline.get("statements")
    with ThreadPoolExecutor(1) as pool:
        sending = pool.submit(pipeline.execute)
        until(lambda: onlooker("GET", keys[0]) == b"-30", 30, "the first debit")
        began = now()
        c.stop(["router1"], signal.SIGTERM)
        print(f"the router ended {now() - began:.1f} s after SIGTERM, and left behind:", flush=True)
        subprocess.run(["ss", "-Htn", f"sport = {ports[0]}"], check=True)
        if not os.environ.get("CONTROL"):
            rules = (
                "table inet gone { chain in { type filter hook input priority 0\ntcp sport %d drop\n}\n}\n"
            )
            subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules % ports[0])
        print("the client raised", sending.exception())
    balances = onlooker("MGET", *keys)
    assert isinstance(balances, list), balances
    twice = balances.count(b"-60")
    verdict(not twice, f"{twice} of {len(keys)} accounts were debited twice")
