"""A router's SIGTERM closes a redis-py connection in the middle of a command, and the pipeline's first half runs twice.

Promise: "A router that gets SIGTERM reads a pipeline of redis-py, valkey-py or go-redis to its end before it closes
the connection" (docs/use/clients.md).
Trigger: redis.asyncio, at its defaults, sends a pipeline of 40,000 postings, which overfills its socket. The rest of
it waits for about a second, while another task builds the next pipeline. The router is restarted with SIGTERM
meanwhile. The program makes only the library's calls, and no network fails.
Expected: no account is credited twice. The rest of a pipeline may be refused.
Happens: after half a second without input the router takes the pipeline for ended, though it holds half a command.
It closes the connection, redis-py sends the whole pipeline to the new router and raises no error, and thousands of
accounts are credited twice.
CONTROL=1: no restart.
"""

import os
import signal
import subprocess
import sys

from kit import Cluster, isolate, now, until, verdict

isolate()

FIRST, ALL = 40_000, 300_000
CLIENT = """
import asyncio, collections, sys, redis.asyncio
password, (port, first, count) = sys.argv[1], map(int, sys.argv[2:])
async def post(client, numbers, record):
    pipeline = client.pipeline(transaction=False)
    for number in numbers:
        tag = f"{{a{number:06}}}"
        pipeline.execute_command("ADJUST", f"{tag}:balance", 30, "MIN", 0, "SET", f"{tag}:record", record)
    return await pipeline.execute(raise_on_error=False)
async def main():
    client = redis.asyncio.Redis(host="127.0.0.1", port=port, password=password)
    one = asyncio.create_task(post(client, range(first), "r" * 1000))
    while not await client.get("{a000000}:balance"):
        pass
    print(flush=True)
    replies = await asyncio.gather(one, post(client, range(first, count), "r"))
    print("replies:", dict(collections.Counter(str(reply)[:13] for some in replies for reply in some)), file=sys.stderr)
    await client.aclose()
asyncio.run(main())
"""


def balances(numbers: range) -> list[str]:
    return [f"{{a{number:06}}}:balance" for number in numbers]


with Cluster(nodes=3, racks=3, ranges=4) as c:
    port = c.routers[0].rpartition(":")[2]
    client = c.spawn([sys.executable, "-c", CLIENT, c.password, port, FIRST, ALL], stdout=subprocess.PIPE)
    assert client.stdout and client.stdout.readline(), "the first write"
    if not os.environ.get("CONTROL"):
        began = now()
        c.send(["router1"], signal.SIGTERM)
        until(lambda: not c.runs("router1"), 60, "the router's end")
        print(f"the router ended {now() - began:.1f} s after SIGTERM", flush=True)
        c.start("router1")
    client.wait(100)

    def serves() -> bool:
        try:
            return bool(c.conn()("PING") == b"PONG")
        except OSError:
            return False

    until(serves, 30, "the router")
    onlooker, twice = c.conn(), 0
    for at in range(0, FIRST, 1000):
        values = onlooker("MGET", *balances(range(at, at + 1000)))
        assert isinstance(values, list), values
        twice += sum(value not in (None, b"30") for value in values)
    verdict(not twice, f"{twice} of {FIRST} accounts were credited twice")
