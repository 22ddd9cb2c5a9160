"""A router's clean stop makes a payment end UNKNOWN in a sound cluster, since it first leaves it unread for 3 s.

Promise: on SIGTERM a router answers what it has read (K14), and UNKNOWN is for a write that the cluster did not finish in its time.
Trigger: nodes are 150 ms of round trip apart, so a payment across tags takes about 1 s. redis-py, at its defaults, has written just
before the stop, and sends a payment 1 s after it.
Expected: the payment succeeds, through either router.
Happens: it runs after 3.05 s, but its time counts from its arrival. So it has 0.7 s, and ends UNKNOWN.
CONTROL=1: no stop.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import redis

from kit import isolate, until, verdict
from kit_restore_lab import delay_links
from kit_transactions_lab import divided

isolate()

with divided("{m", routers=2) as c:
    delay_links(c).value = 0.075
    ports = [int(router.rpartition(":")[2]) for router in c.routers]

    class Balanced(redis.Connection):
        def _connect(self) -> object:
            try:
                return super()._connect()
            except OSError:
                self.port = ports[1]
                return super()._connect()

    def pay(number: int) -> object:
        try:
            return clients[number].execute_command(
                "ATOMIC", "ADD", f"{{a{number}}}", -5, "ADD", f"{{z{number}}}", 5
            )
        except redis.ResponseError as error:
            return str(error)[:20]

    clients = [redis.Redis(port=ports[0], host="127.0.0.1", password=c.password) for _ in range(4)]
    for client in clients:
        client.connection_pool.connection_class = Balanced
    with ThreadPoolExecutor(len(clients)) as pool:
        pay_all = lambda: [it for it in pool.map(pay, range(len(clients))) if not isinstance(it, list)]
        for _ in range(3):
            until(lambda: not pay_all(), 30, "payments between the sites")
        if not os.environ.get("CONTROL"):
            c.send(["router1"], signal.SIGTERM)
        time.sleep(1)
        failed = pay_all()
    verdict(not failed, f"of {len(clients)} payments, these failed: {failed}")
