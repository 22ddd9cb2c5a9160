"""A router exits after SIGTERM with commands that it has read and not answered, so a short pipeline debits twice.

Promise: on SIGTERM a router answers what it has read (docs/operate/cli.md), and reads a pipeline of redis-py to its
end before it closes the connection (docs/use/clients.md).
Trigger: a write takes 40 ms, as between distant sites or on a slow disk. Here each of the nodes' syncs is made that
slow. redis-py, at its defaults, pipelines 300 debits, each followed by a `RANGE`: 30 kB in all. The router is
restarted with SIGTERM meanwhile.
Expected: no account is debited twice. The rest of the pipeline may be refused.
Happens: the stop allows 5 s, since "every command is answered within 4 s". But requests that wait in a deep pipeline
have more time than that. The router exits while it is still running them, redis-py sends the whole pipeline to the new
router and raises no error, and about a hundred accounts are debited twice.
CONTROL=1: no restart.
"""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import redis

from kit import Cluster, isolate, now, until, verdict

isolate()

ACCOUNTS, SYNC_MS = 300, int(os.environ.get("SYNC_MS", 40))
SLOW_SYNC = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(MS * 1000); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
"""

with Cluster(nodes=3, racks=3, ranges=4) as c:

    def serves() -> bool:
        try:
            return bool(c.conn()("SET", "{a0}:probe", 1) == b"OK")
        except OSError:
            return False

    library = c.scratch / "slow.so"
    build = ["cc", "-shared", "-fPIC", f"-DMS={SYNC_MS}", "-o", str(library), "-xc", "-", "-ldl"]
    subprocess.run(build, input=SLOW_SYNC, text=True, check=True)
    for node in c.named(role="node"):
        c.stop([node], signal.SIGTERM)
        c.start(node, env={**os.environ, "LD_PRELOAD": str(library)})
        until(serves, 30, "writes")
    until(lambda: c.cli("health").returncode == 0, 60, "health")

    keys = [f"{{a{number}}}:balance" for number in range(ACCOUNTS)]
    host, _, port = c.routers[0].rpartition(":")
    pipeline, onlooker = (
        redis.Redis(host, int(port), password=c.password).pipeline(transaction=False),
        c.conn(),
    )
    for key in keys:
        pipeline.decrby(key, 30)
        pipeline.execute_command("RANGE", "due:", "due:9", "LIMIT", 1)
    with ThreadPoolExecutor(1) as pool:
        sending = pool.submit(pipeline.execute, raise_on_error=False)
        until(lambda: onlooker("GET", keys[0]) == b"-30", 30, "the first debit")
        onlooker.close()
        if not os.environ.get("CONTROL"):
            began = now()
            c.send(["router1"], signal.SIGTERM)
            until(lambda: not c.runs("router1"), 60, "the router's end")
            print(f"the router ended {now() - began:.1f} s after SIGTERM")
            c.start("router1")
        print("the client raised", sending.exception())
    until(serves, 30, "the router")
    balances = c.conn()("MGET", *keys)
    assert isinstance(balances, list), balances
    twice = sum(balance not in (None, b"-30") for balance in balances)
    verdict(not twice, f"{twice} of {ACCOUNTS} accounts were debited twice")
