"""A connection that logs in all the time is closed as "60 s without logging in", in mid-write, so redis-py posts twice.

Promise: a connection is closed after 60 s without logging in. No running router makes a listed client resend a
write that succeeded.
Trigger: a service acts for several users over one pool. Each of its redis-py pipelines is AUTH, a write, and RESET, so
that no login is left on the connection. It does so at least ten times a second for 62 s.
Expected: the connections stay open, and each write runs once.
Happens: the router notes a login only if it sees one at a tick, and these last less. At 60 s it closes each connection
with its write in flight. redis-py sends the pipeline again, and raises no error.
CONTROL=1: the pipelines have no RESET.
"""

import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

import redis

from kit import Cluster, isolate, now, verdict
from kit_gateway_lab import CONTROL

isolate()
with Cluster(nodes=3, racks=3, ranges=1) as c:
    (host, port), end = c.routers[0].rsplit(":", 1), now() + 62

    def post(number: int) -> int:
        """Returns how many postings too many the account has."""
        client, account, sent = redis.Redis(host, int(port), password=c.password), f"account:{number}", 0
        pipeline = client.pipeline(transaction=False)
        while now() < end:
            pipeline.execute_command("AUTH", c.password).incr(account)
            if not CONTROL:
                pipeline.execute_command("RESET")
            pipeline.execute()
            sent += 1
            time.sleep(0.1 if now() < end - 4 else 0)
        return int(c.conn()("GET", account)) - sent

    with ProcessPoolExecutor(4, multiprocessing.get_context("fork")) as pool:
        extra = list(pool.map(post, range(4)))
    closed = c.conn()("INFO").split(b"login_timeouts:")[1].split()[0].decode()
    verdict(not any(extra), f"postings that ran twice, for each account: {extra}; login_timeouts:{closed}")
