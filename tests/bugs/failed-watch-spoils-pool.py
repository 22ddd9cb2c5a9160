"""Redis-py 8 works unchanged.

Trigger: a program uses redis-py's own transaction() method. Once, its WATCH of {alice}:balance gets TRYAGAIN,
since the cluster is out of reach for four seconds. The cluster returns.
Expected: later transactions, each on one other tag, succeed.
Got: every one fails with CROSSSLOT. The router keeps the key of the WATCH that it refused. redis-py sends
UNWATCH only after a WATCH that succeeded, so it puts the connection back in its pool like that, and each
further WATCH fails too.
CONTROL=1 has a GET meet the outage, in place of the WATCH.
"""

import contextlib
import os
import signal
from typing import Any

import redis

from kit import Cluster, isolate, until, verdict

isolate()


def deposit(client: Any, account: str) -> Any:
    key = f"{{{account}}}:balance"

    def body(pipe: Any) -> None:
        balance = int(pipe.get(key) or 0)
        pipe.multi()
        pipe.set(key, balance + 1)

    try:
        return client.transaction(body, key)
    except redis.RedisError as error:
        return f"{type(error).__name__}: {str(error)[:60]}"


with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    client, nodes = (
        redis.Redis(port=int(c.routers[0].split(":")[1]), password=c.password),
        c.named(role="node"),
    )
    until(lambda: deposit(client, "alice") == [True], 20, "the range serves")
    c.send(nodes, signal.SIGSTOP)
    if os.environ.get("CONTROL"):
        with contextlib.suppress(redis.RedisError):
            client.get("{alice}:balance")
    else:
        print("in the outage:", deposit(client, "alice"))
    c.send(nodes, signal.SIGCONT)
    until(lambda: c.conn()("SET", "k", 1) == b"OK", 20, "the range serves again")
    results = [deposit(client, f"customer{n}") for n in range(20)]
    failed = [result for result in results if result != [True]]
    verdict(
        not failed, f"after the outage {len(failed)} of {len(results)} transactions failed: {set(failed)}"
    )
