"""A write behind a slow SNAPSHOT is sent after its client has given up, so redis-py debits again and again.

Promise: no error or delay of a running router makes redis-py resend a write that succeeded (docs/use/clients.md), and every command
but SNAPSHOT itself is answered within 4 s (docs/use/commands.md).
Trigger: with 24,000 ranges SNAPSHOT gets 2 s more. Some ranges are down, so it uses all its time. redis-py, at its defaults, pipelines
SNAPSHOT CREATE and then a debit in a sound range.
Expected: at most one debit.
Happens: redis-py closes the connection after 5 s and resends. The router then starts the debit that waited on the closed connection.
CONTROL=1: the debit comes first, and the router gives SNAPSHOT no extra time.
"""

import os
import time

import redis

from kit import Cluster, isolate, now, until, verdict

isolate()

with Cluster(
    nodes=4,
    racks=4,
    ranges=int(os.environ.get("RANGES", 24_000)),
    dead_after="10m",
    balance_moves_per_minute=0,
) as c:
    down = c.named(role="node")[:2]
    keys = (f"key:{n:x}8" for n in range(16))
    balance = next(key for key in keys if len(set(c.ask("locate", key)["voters"]) & set(down)) < 2)
    onlooker = c.conn()
    until(lambda: isinstance(onlooker("SNAPSHOT", "LIST"), list), 120, "all ranges")
    c.stop(down)
    until(lambda: onlooker("SET", balance, 1000) == b"OK", 120, "the sound range")
    time.sleep(5)
    pipeline = redis.Redis(port=int(c.routers[0].rpartition(":")[2]), password=c.password).pipeline(
        transaction=False
    )
    commands = [("SNAPSHOT", os.environ.get("VERB", "CREATE")), ("DECRBY", balance, 30)]
    for words in commands[::-1] if os.environ.get("CONTROL") else commands:
        pipeline.execute_command(*words)
    began = now()
    try:
        got: object = pipeline.execute(raise_on_error=False)
    except redis.TimeoutError as error:
        got = error
    print(f"after {now() - began:.1f} s the client got {got!r}")
    time.sleep(3)
    final = onlooker("GET", balance)
    verdict(final in (b"970", b"1000"), f"one debit of 30 took the balance from 1000 to {final!r}")
