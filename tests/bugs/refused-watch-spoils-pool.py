"""A refused WATCH aborts one transaction, with an error, and spoils no later one.

Trigger: with redis-py, one WATCH is refused (too many keys, a key that is too long; NOPERM goes the same way).
redis-py sends no UNWATCH, and pools the connection.
Expected: the next pipeline gets ExecAbortError and not WatchError, since it watches nothing, and the one after it runs.
CONTROL=1 has a GET refused in its place.
"""

import contextlib
import os

import redis

from kit import Cluster, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1) as c:
    client, failed = redis.Redis(port=int(c.routers[0].split(":")[1]), password=c.password), []
    until(lambda: c.conn()("SET", "k", 1) == b"OK", 20, "the range serves")
    for keys in ([f"k{number}" for number in range(2000)], ["x" * 5000]):
        try:
            with client.pipeline() as pipe:
                client.get("x" * 5000) if os.environ.get("CONTROL") else pipe.watch(*keys)
        except redis.ResponseError:
            pass
        try:
            with contextlib.suppress(redis.exceptions.ExecAbortError):
                client.pipeline().set("{c}1", 1).execute()  # type: ignore[union-attr]
            client.pipeline().set("{c}1", 1).execute()  # type: ignore[union-attr]
        except redis.RedisError as error:
            failed.append(type(error).__name__)
    verdict(not failed, f"later transactions failed with {failed}")
