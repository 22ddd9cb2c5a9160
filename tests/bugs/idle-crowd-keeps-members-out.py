"""No flood stops the log or the alerts. docs/internals/processes.md: connections that have proved no key are
few and short-lived.

Trigger: 1,100 connections to each approver's port, which send nothing. Each has its own address, and is made
again when it is closed. No key is needed. Expected: `alerts` still answers.
What happens: when every host has one connection, the one that is closed for a newcomer is that of the highest
address, however new it is, and although it has begun its handshake. So an observer whose address is above the
crowd's can hardly open a link, and `alerts` fails.
CONTROL=1 has all the connections come from one address.
"""

import multiprocessing
import os
import resource
import selectors
import socket
import subprocess
import time
from typing import cast

from kit import Cluster, isolate, now, verdict

isolate()

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
subprocess.run(
    ["ip", "route", "add", "local", "10.9.0.0/16", "dev", "lo"], check=True
)  # Only in this script's own network.


def idle(address: str) -> None:
    selector, (host, port) = selectors.DefaultSelector(), address.split(":")
    connect = lambda own: selector.register(
        socket.create_connection((host, int(port)), source_address=(own, 0)), selectors.EVENT_READ, own
    )
    for number in range(1_100):
        connect("10.9.0.1" if os.environ.get("CONTROL") else f"10.9.{number // 250}.{1 + number % 250}")
    while True:
        for key, _ in selector.select():
            sock = cast(socket.socket, key.fileobj)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))
            selector.unregister(sock)
            sock.close()
            connect(key.data)


with Cluster(nodes=3, racks=3, ranges=4) as c:
    assert c.cli("alerts").returncode == 0
    crowds = [
        multiprocessing.get_context("fork").Process(
            target=idle, args=(c.processes[name]["address"],), daemon=True
        )
        for name in c.named(role="approver")
    ]
    [it.start() for it in crowds]
    time.sleep(2)
    start, runs = now(), []
    while now() - start < 15:
        runs.append(c.cli("alerts"))
        time.sleep(0.5)
    assert all(it.is_alive() for it in crowds)
    [it.kill() for it in crowds]
    failed = [run.stderr for run in runs if run.returncode]
    verdict(
        not failed, f"`alerts` failed {len(failed)} times of {len(runs)} {[it[:120] for it in failed[:1]]}"
    )
