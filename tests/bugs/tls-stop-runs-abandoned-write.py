"""Over TLS, a stopping router runs a write that it has itself left unread until its client gave up and sent it elsewhere.

Promise: a stop defers a short request for 3 s so that "a client with a short timeout has hung up by then, and its request is
dropped" (journal/decisions/ending-a-connection.md), and a clean stop makes redis-py write nothing twice (docs/use/clients.md).
Trigger: redis-py with asyncio, TLS and `socket_timeout=2`, making one INCR after another. Its router is restarted cleanly.
Expected: each INCR counts once, as it does without TLS.
Happens: asyncio hangs up with close_notify, and keeps the socket open for the answer. The router looks only for a FIN.
CONTROL=1 leaves out TLS. TIMEOUT sets the client's timeout.
"""

import asyncio
import os
import signal
from typing import Any

import redis.asyncio
from redis.asyncio.retry import Retry
from redis.backoff import ConstantBackoff

from kit import Cluster, isolate, verdict
from kit_tls import CONTROL, certify, install, restart_with_tls, tls_flags

isolate()
CLIENTS, TIMEOUT = 10, float(os.environ.get("TIMEOUT", 2))


def restart(c: Cluster) -> None:
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", *([] if CONTROL else tls_flags(c)))


async def count(c: Cluster, key: str, restarted: asyncio.Future[None]) -> int:
    """Returns how many increments too many were made."""
    tls: dict[str, Any] = {} if CONTROL else {"ssl": True, "ssl_ca_certs": str(c.scratch / "root.crt")}
    # The library's own ten tries may end before this cluster's only router is back.
    retry = Retry(ConstantBackoff(0.2), 100)
    client = redis.asyncio.Redis(
        host="127.0.0.1", port=6380, password=c.password, socket_timeout=TIMEOUT, retry=retry, **tls
    )
    calls = 0
    while not restarted.done():
        calls += 1
        try:
            await client.incr(key)
        except redis.ResponseError as error:
            calls -= "TRYAGAINLATER" in str(error)
        await asyncio.sleep(0.01)
    return int(await client.get(key) or 0) - calls


async def main(c: Cluster) -> list[int]:
    async def restart_soon() -> None:
        await asyncio.sleep(2)
        await asyncio.to_thread(restart, c)

    restarted = asyncio.create_task(restart_soon())
    return await asyncio.gather(*(count(c, f"counter{n}", restarted) for n in range(CLIENTS)))


with Cluster(nodes=3, racks=3, ranges=2) as c:
    if not CONTROL:
        certify(c.scratch, "root", authority=True)
        install(c, *certify(c.scratch, "leaf", "root"))
        restart_with_tls(c)
    extra = asyncio.run(main(c))
    verdict(not any(extra), f"increments beyond each client's calls, after one clean restart: {extra}")
