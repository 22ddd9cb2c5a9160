"""Nodes whose disks were filled to the last byte stay full after three keys in five have been deleted.

Promise: CHANGELOG.md: "A full node frees its space once keys are deleted".
Trigger: a cluster is loaded until DISKFULL, and another file, such as a log, takes the last 10 MiB of each
disk. Clients then delete three keys in five, one by one, which is 40 MiB on each node.
Expected: each node has 20 MiB free within 30 s.
Happened: the deletes were acknowledged and applied, but nodes freed nothing, and SET got DISKFULL. That was so
after 100 s too. Deleting every key did free the space.
CONTROL=1: no other file takes the rest. RESTART=1 restarts the nodes before the deletes.
GROWS=1: the other file also takes 10 MiB of what the nodes give up. ALL=1 deletes every key.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, verdict
from kit_operators import patiently

isolate()

with Cluster(nodes=3, racks=3, ranges=3, memory="128MiB") as c, contextlib.ExitStack() as stack:
    nodes = c.named(role="node")
    folders = [c.processes[name]["data_dir"] for name in nodes]
    c.stop(nodes, signal.SIGTERM)
    for name, folder in zip(nodes, folders, strict=True):
        os.rename(folder, f"{folder}.old")
        os.mkdir(folder)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m,mode=700", "small", folder], check=True)
        stack.callback(subprocess.run, ["umount", "-l", folder])
        subprocess.run(["cp", "-a", f"{folder}.old/.", folder], check=True)
        c.start(name)
    time.sleep(3)

    conn, refusals = c.conn(), 0
    keys: list[str] = []
    while refusals < 10:
        key = f"key:{len(keys) % 256:02x}/{len(keys)}"
        if conn("SET", key, os.urandom(100_000)) == b"OK":
            keys.append(key)
        else:
            refusals += 1
            time.sleep(0.2)
            conn("DEL", key)
    for folder in [] if os.environ.get("CONTROL") else folders:
        with contextlib.suppress(OSError):
            Path(folder, "other").write_bytes(bytes(96 << 20))
    if os.environ.get("GROWS"):
        others, start = [Path(folder, "other") for folder in folders], now()
        goals = {other: other.stat().st_size + (10 << 20) for other in others}
        while short := [other for other in others if other.stat().st_size < goals[other]]:
            assert now() - start < 40, "the nodes gave up too little"
            for other in short:
                with contextlib.suppress(OSError), other.open("ab", buffering=0) as file:
                    file.write(bytes(goals[other] - other.stat().st_size))
            conn("DEL", keys.pop())
            time.sleep(0.1)
    time.sleep(2)

    if os.environ.get("RESTART"):
        c.stop(nodes, signal.SIGTERM)
        for name in nodes:
            c.start(name)
        time.sleep(5)
    for key in keys if os.environ.get("ALL") else keys[: len(keys) * 3 // 5]:
        assert not isinstance(reply := patiently(c, 10, "DEL", key), Err), reply

    start = now()
    while min(free := [shutil.disk_usage(it).free >> 20 for it in folders]) < 20 and now() - start < 30:
        time.sleep(0.5)
    if min(free) < 20:
        print(c.cli("status").stdout, "SET:", patiently(c, 0, "SET", "key:00", 1))
    verdict(min(free) >= 20, f"MiB free, {now() - start:.0f} s after the last delete: {free}")
