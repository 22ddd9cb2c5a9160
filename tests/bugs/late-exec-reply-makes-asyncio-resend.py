"""A variant of `late-reply-makes-asyncio-resend`: the late large reply is that of a write.

Promise: no error or delay of a running router makes redis-py resend a write that succeeded (docs/use/clients.md).
Trigger: the real library with asyncio, at its defaults, on a link of 10 Mbit/s. `client.pipeline()`, which by default is a
transaction, has a debit and an MGET of 3 MiB, whose reply takes 2.6 s. The range stalls for 2.8 s.
Expected: one debit, with the reply or with UNKNOWN.
Happens: the client times out within the reply to EXEC, and sends the transaction again.
CONTROL=1: no stall.
"""

import asyncio
import os
import signal
import subprocess
import threading
from typing import Any

import redis.asyncio

from kit import Cluster, isolate, now, verdict

isolate()
KEYS = [f"{{a}}{n}" for n in range(3)]


async def pay(password: str, port: int) -> None:
    async with redis.asyncio.Redis(port=port, password=password) as client:
        pipeline: Any = client.pipeline()
        try:
            print("the caller sees", (await pipeline.decrby("{a}balance", 30).mget(KEYS).execute())[0])
        except redis.ResponseError as error:
            print(error)


with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    onlooker, port = c.conn(), int(c.routers[0].rpartition(":")[2])
    assert onlooker.pipe([("SET", key, b"s" * (1 << 20)) for key in KEYS]) == [b"OK"] * 3
    assert onlooker("SET", "{a}balance", 1000) == b"OK"
    for line in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 10mbit quantum 60000",
        f"tc filter add dev lo parent 1: u32 match ip sport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(line.split(), check=True)
    paused = [] if os.environ.get("CONTROL") else ["n1", "n2"]
    c.send(paused, signal.SIGSTOP)
    threading.Timer(2.8, c.send, (paused, signal.SIGCONT)).start()
    began = now()
    asyncio.run(pay(c.password, port))
    took, final = now() - began, onlooker("GET", "{a}balance")
    verdict(final == b"970", f"after {took:.1f} s, one debit of 30 took the balance from 1000 to {final!r}")
