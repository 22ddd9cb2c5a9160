"""redis-py with asyncio has 5 s for each whole reply, not for each byte, so a large reply that a router gives late is a cause to resend.

Promise: no error or delay of a running router makes redis-py resend a write that succeeded (docs/use/clients.md).
Trigger: the real library at its defaults, on a link of 10 Mbit/s. A pipeline has a debit and an MGET of 3 MiB, whose reply
takes 2.6 s. The range of those values stalls for 2.8 s.
Expected: one debit, as for go-redis, whose late large reads get TRYAGAINLATER.
Happens: the client times out within the reply, and sends the pipeline again.
CONTROL=1: no stall. SYNC=1: the same stall, with redis-py's blocking client.
"""

import asyncio
import os
import signal
import subprocess
import threading
from typing import Any, cast

import redis.asyncio

from kit import Cluster, isolate, now, until, verdict

isolate()


async def pay(password: str, port: int, balance: str, keys: list[str]) -> None:
    if os.environ.get("SYNC"):
        blocking: Any = redis.Redis(port=port, password=password).pipeline(transaction=False)
        blocking.decrby(balance, 30).mget(keys).execute(raise_on_error=False)
        return
    async with redis.asyncio.Redis(port=port, password=password) as client:
        await (
            cast(Any, client.pipeline(transaction=False))
            .decrby(balance, 30)
            .mget(keys)
            .execute(raise_on_error=False)
        )


with Cluster(nodes=6, racks=3, ranges=16, dead_after="10m", balance_moves_per_minute=0) as c:
    voters = {key: set(c.ask("locate", key)["voters"]) for key in (f"key:{n:x}8" for n in range(16))}
    paused, keys = sorted(voters["key:08"])[:2], [f"key:08{n}" for n in range(3)]
    balance = next(key for key, names in voters.items() if len(names & set(paused)) < 2)
    onlooker, port = c.conn(), int(c.routers[0].rpartition(":")[2])
    assert onlooker.pipe([("SET", key, b"s" * (1 << 20)) for key in keys]) == [b"OK"] * 3
    for line in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 10mbit quantum 60000",
        f"tc filter add dev lo parent 1: u32 match ip sport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(line.split(), check=True)
    paused = [] if os.environ.get("CONTROL") else paused
    c.send(paused, signal.SIGSTOP)
    until(lambda: onlooker("SET", balance, 1000) == b"OK", 30, "the sound range")
    threading.Timer(2.8, c.send, (paused, signal.SIGCONT)).start()
    began = now()
    asyncio.run(pay(c.password, port, balance, keys))
    took, final = now() - began, onlooker("GET", balance)
    verdict(final == b"970", f"after {took:.1f} s, one debit of 30 took the balance from 1000 to {final!r}")
