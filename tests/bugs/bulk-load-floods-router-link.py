"""A bulk load that fills a router's link to the nodes gets UNKNOWN and TRYAGAIN, and is not slowed.

Promise: "a bulk load or a deep pipeline is slowed and not refused" (docs/use/clients.md, Overload).
Trigger: the router reaches the nodes at 100 Mbit/s, and 16 clients each pipeline 40 values of 100 KB.
What happens: the router keeps its windows of 6 MiB for each node full, whatever the link carries. Writes time
out in the link's queue, and their resends queue behind them. Most fail, and most of the link carries repeats.
CONTROL=1: the same slow link lies between the clients and the router.
"""

import os
import signal
import subprocess
import threading
import time
from collections import Counter

from kit import Cluster, Err, isolate, now, verdict
from kit_log import CONTROL

MBIT, GROUP, CLIENTS, DEPTH, VALUE = int(os.environ.get("MBIT", 100)), 6000, 16, 40, os.urandom(100_000)


def run(command: str, rules: str = "") -> str:
    return subprocess.run(command, shell=True, check=True, text=True, input=rules, capture_output=True).stdout


isolate()
with Cluster(nodes=6, racks=3, ranges=16, memory="128MiB") as c:
    c.stop(["router1"], signal.SIGTERM)
    run("ip link set lo mtu 1500 gso_max_size 16000")
    slow = f"tcp dport {c.routers[0].rsplit(':', 1)[1]}" if CONTROL else f"meta skgid {GROUP}"
    run(
        "nft -f -",
        "table inet slow { chain out { type filter hook output priority 0\n"
        f"{slow} ct state new ct mark set 1\nct mark 1 ct direction original meta priority set 1:2\n}}\n}}\n",
    )
    run("tc qdisc add dev lo root handle 1: htb default 1")
    run("tc class add dev lo parent 1: classid 1:1 htb rate 40gbit quantum 60000")
    run(f"tc class add dev lo parent 1: classid 1:2 htb rate {MBIT}mbit quantum 60000")
    run(f"tc qdisc add dev lo parent 1:2 bfifo limit {MBIT * 6000}")
    c.start("router1", group=GROUP)
    time.sleep(3)
    replies: list[str] = []
    end = now() + 25

    def load(client: int) -> None:
        conn = c.conn(timeout=60)
        keys = [f"key:{(n * 2654435761 + client * 99991) % 2**32:08x}" for n in range(DEPTH)]
        while now() < end:
            got = conn.pipe([("SET", key, VALUE) for key in keys])
            replies.extend(reply.split()[0] if isinstance(reply, Err) else "OK" for reply in got)

    threads = [threading.Thread(target=load, args=(client,)) for client in range(CLIENTS)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    counts = Counter(replies)
    sent = int(run("tc -s class show dev lo classid 1:2").split("Sent")[1].split()[0])
    verdict(
        counts["OK"] > 0.95 * len(replies),
        f"{dict(counts)}; {sent // 10**6} MB were sent for {counts['OK'] * len(VALUE) // 10**6} MB acknowledged",
    )
