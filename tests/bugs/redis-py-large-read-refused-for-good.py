"""A lone large read of redis-py is now refused again and again, if it takes a second and its connection once wrote.

Promise: replies up to 8 MiB are served (L1), and only a read that could make its client resend a write gives way.
Trigger: no fault. The real blocking redis-py, on a fast link to its router, which has RATE (100 Mbit/s) from the nodes. Two
workers each make one SET, and then lone MGETs of 7 MiB with a pause of a second between them.
Expected: all are served, as before. Happens: TRYAGAINLATER, for as long as the worker never rests for 3.25 s.
CONTROL=1 leaves out the SET.
"""

import collections
import os
import subprocess
import threading
import time

import redis

from kit import Cluster, isolate, now, verdict

isolate()
KEYS = [f"{{a}}{n}" for n in range(7)]
seen: list[str] = []


def work(password: str) -> None:
    client = redis.Redis(port=6380, password=password)
    if not os.environ.get("CONTROL"):
        client.set("job", "begun")
    for _ in range(8):
        began = now()
        try:
            client.mget(KEYS)
            seen.append("ok")
        except redis.ResponseError as error:
            seen.append(str(error))
        print(f"{now() - began:.1f}", end=" ")
        time.sleep(1)


with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    assert c.conn().pipe([("SET", key, os.urandom(1 << 20)) for key in KEYS]) == [b"OK"] * 7
    ports = [c.processes[name]["address"].rpartition(":")[2] for name in c.named(role="node")]
    for line in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {os.environ.get('RATE', '100mbit')} quantum 60000",
        *(f"tc filter add dev lo parent 1: u32 match ip sport {port} 0xffff flowid 1:1" for port in ports),
    ):
        subprocess.run(line.split(), check=True)
    workers = [threading.Thread(target=work, args=(c.password,)) for _ in range(2)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    verdict(set(seen) == {"ok"}, f"the lone reads got {dict(collections.Counter(seen))}")
