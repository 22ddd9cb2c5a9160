"""docs/operate/operating.md: "Running processes outlast an outage of DNS".

Trigger: nodes have names, as the guide advises, and approvers IP addresses. A router with four threads has
been serving one client. Names then stop resolving, and more clients connect. Nothing restarts, and no node
fails.
Expected: they are served. What happens: the clients that are given to the router's other three threads get
TRYAGAIN for as long as the outage lasts. Each thread has its own table of addresses, and fills it only when
it first dials a node.
CONTROL=1 lets the names go on resolving.
"""

import concurrent.futures
import functools
import operator
import os
import signal
import subprocess
import time

from kit import Cluster, isolate, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=4, dead_after="60s") as c:
    hosts, nodes = c.scratch / "hosts", c.named(role="node")
    hosts.write_text("127.0.0.1 localhost " + " ".join(f"{node}.example.test" for node in nodes) + "\n")
    subprocess.run(
        ["mount", "--bind", hosts, "/etc/hosts"], check=True
    )  # Only in this script's own mount namespace.
    for node in nodes:
        c.enact(
            "edit",
            node,
            "--address",
            f"{node}.example.test:{c.processes[node]['address'].split(':')[1]}",
            allow=["address"],
        )
    argv = c.processes["router1"]["argv"]
    if "--threads" in argv:
        del argv[argv.index("--threads") : argv.index("--threads") + 2]
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", "--threads", 4)
    time.sleep(2)
    first, keys = c.conn(), [f"key:{digit:x}" for digit in range(16)]
    until(
        lambda: all(first("SET", key, 1) == b"OK" and first("GET", key) == b"1" for key in keys),
        20,
        "service",
    )
    time.sleep(5)

    if not os.environ.get("CONTROL"):
        hosts.write_text("127.0.0.1 localhost\n")
    clients = [first] + [c.conn() for _ in range(7)]
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(lambda conn: [conn("GET", key) for key in keys[::4]], clients))
    failed = [[reply for reply in own if reply != b"1"] for own in replies]
    print([line[:110] for line in c.cli("health").stdout.splitlines() if not line.startswith(" ")])
    verdict(
        not any(failed),
        f"failed requests of each client, of 4: {list(map(len, failed))} {functools.reduce(operator.iadd, failed, [])[:1]}",
    )
