"""A router's SIGTERM makes redis-py send a long pipeline again, with the writes in it that had succeeded.

Promise: "A router that gets SIGTERM reads a pipeline of redis-py, valkey-py or go-redis to its end before it closes
the connection", and no error or delay of a running router makes these clients resend a write that succeeded
(docs/use/clients.md).
Trigger: redis-py, at its defaults, raises each of 400,000 counters once in one pipeline. The router is restarted
with SIGTERM meanwhile, as `roll` and `systemctl restart` do. The client reads all the time, and no network fails.
Expected: no counter is raised twice. The rest of the pipeline may be refused.
Happens: the router refuses the rest, with 63 bytes for each command in place of 4. It exits 5 s after the signal,
while the client is still taking those replies. redis-py sends the whole pipeline to the new router, raises no
error, and tens of thousands of counters stand at 2.
THREADS=20 divides the counters among that many threads of the one client, each with a pipeline of its own.
CONTROL=1: no restart.
"""

import os
import signal
import sys

from kit import Cluster, isolate, now, until, verdict

isolate()

COUNTERS, THREADS = int(os.environ.get("COUNTERS", 400_000)), int(os.environ.get("THREADS", 1))
CLIENT = """
import collections, sys, redis
from concurrent.futures import ThreadPoolExecutor
password, (port, counters, threads) = sys.argv[1], map(int, sys.argv[2:])
client = redis.Redis("127.0.0.1", port, password=password)
pipelines = [client.pipeline(transaction=False) for _ in range(threads)]
for number in range(counters):
    pipelines[number % threads].incr(f"c:{number:07}")
with ThreadPoolExecutor(threads) as pool:
    replies = pool.map(lambda pipeline: pipeline.execute(raise_on_error=False), pipelines)
    print("replies:", dict(collections.Counter(str(reply)[:13] for some in replies for reply in some)))
"""

with Cluster(nodes=3, racks=3, ranges=4) as c:
    port = c.routers[0].rpartition(":")[2]
    client = c.spawn([sys.executable, "-c", CLIENT, c.password, port, COUNTERS, THREADS])
    onlooker = c.conn()
    first = [f"c:{number:07}" for number in range(THREADS)]
    until(lambda: onlooker("EXISTS", *first) == THREADS, 60, "the first writes")
    onlooker.close()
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
    for at in range(0, COUNTERS, 1000):
        values = onlooker("MGET", *(f"c:{number:07}" for number in range(at, min(at + 1000, COUNTERS))))
        assert isinstance(values, list), values
        twice += sum(value not in (None, b"1") for value in values)
    verdict(not twice, f"{twice} of {COUNTERS} counters were raised twice")
