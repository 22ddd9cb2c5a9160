"""docs/operate/operating.md: "Running processes outlast an outage of DNS". A lost node is repaired with
no operator.

Trigger: nine nodes have names, and approvers IP addresses. All have been running and serving. Names stop
resolving, and then one node is killed. Expected: every key is served, and the ranges are repaired. What
happens: nodes that shared no range have never looked each other up, and so cannot dial, and the repair does
not end while the outage lasts.
CONTROL=1 lets the names go on resolving.
"""

import json
import os
import signal
import subprocess
import time

from kit import Cluster, isolate, until, verdict

isolate()

with Cluster(nodes=9, racks=9, ranges=3) as c:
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
    for name in [*nodes, "router1"]:
        c.stop([name], signal.SIGTERM)
        c.start(name)
        time.sleep(1.5)
    conn, keys = c.conn(), [f"key:{digit:x}" for digit in range(16)]
    until(
        lambda: all(conn("SET", key, 1) == b"OK" and conn("GET", key) == b"1" for key in keys), 20, "service"
    )
    assert c.cli("wait", "--within", "30s").returncode == 0
    time.sleep(5)

    if not os.environ.get("CONTROL"):
        hosts.write_text("127.0.0.1 localhost\n")
    located = c.ask("locate", "key:0")
    c.stop([next(node for node in nodes if f'"{node}"' in json.dumps(located))])
    time.sleep(8)
    repaired = c.cli("wait", "--within", "40s").returncode == 0
    failed = [key for key in keys[::5] if conn("INCR", key) != 2]
    print([line[:130] for line in c.cli("health").stdout.splitlines() if not line.startswith(" ")])
    verdict(repaired and not failed, f"repaired: {repaired}; keys not served: {failed}")
