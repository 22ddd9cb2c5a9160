"""Overwrites and deletes alone fill a small disk to its last byte, and its node waits for space for good.

Promise: CHANGELOG.md: "A full node frees its space once keys are deleted"; docs/internals/storage.md, on the margin.
Trigger: disks of 80 MiB, no other file, overwrites and deletes, a 6 s snapshot every 12 s, a kill every 7 s.
SNAPSHOTS=0 and KILLS=0 leave those out. CONTROL=1 has disks of 400 MiB.
"""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from kit import Cluster, Conn, isolate, now, verdict
from kit_store import purger

isolate()
SIZE = 400 if os.environ.get("CONTROL") else int(os.environ.get("SIZE", 80))

with (
    Cluster(nodes=3, racks=3, ranges=3, memory="128MiB", dead_after="10m") as c,
    contextlib.ExitStack() as stack,
):
    nodes = c.named(role="node")
    folders = [c.processes[name]["data_dir"] for name in nodes]
    c.stop(nodes, signal.SIGTERM)
    for name, folder in zip(nodes, folders, strict=True):
        os.rename(folder, f"{folder}.old")
        os.mkdir(folder)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={SIZE}m,mode=700", "small", folder], check=True)
        stack.callback(subprocess.run, ["umount", "-l", folder])
        subprocess.run(["cp", "-a", f"{folder}.old/.", folder], check=True)
        c.start(name)
    time.sleep(2)
    login, done, noise = purger(c), threading.Event(), os.urandom(1_000_000)

    def churn(keys: int, depth: int, sizes: list[int]) -> None:
        conn = c.conn()
        while not done.wait(0.02):
            names = [f"c{keys}/{it:05}" for it in random.sample(range(keys), depth)]
            conn.pipe(
                [
                    (
                        "SET",
                        it,
                        noise[: random.choice(sizes)] if depth == 3 else os.urandom(random.choice(sizes)),
                    )
                    if random.random() < 0.83
                    else ("DEL", it)
                    for it in names
                ]
            )

    def snapshots() -> None:
        conn = c.conn()
        while os.environ.get("SNAPSHOTS") != "0" and not done.is_set():
            conn("SNAPSHOT", "CREATE", "EX", 6)
            done.wait(12)

    def free() -> list[int]:
        return [shutil.disk_usage(it).free >> 10 for it in folders]

    loads = [
        (600, 14, [5_000, 30_000, 55_000]),
        (3_000, 70, [100, 3_000]),
        (150, 3, [10, 300_000, 1_000_000]),
    ]
    threads = [threading.Thread(target=churn, args=it, daemon=True) for it in loads]
    threads.append(threading.Thread(target=snapshots, daemon=True))
    for thread in threads:
        thread.start()
    start = killed = now()
    had_room = [start] * 3
    while now() - start < int(os.environ.get("SECONDS_OF_LOAD", 75)) and now() - min(had_room) < 10:
        time.sleep(0.3)
        had_room = [now() if left > 500 else then for left, then in zip(free(), had_room, strict=True)]
        if now() - killed > 7 and os.environ.get("KILLS") != "0":
            c.stop([name := random.choice(nodes)])
            time.sleep(random.uniform(0, 3))
            c.start(name)
            killed = now()
    done.set()
    for thread in threads:
        thread.join()
    print(f"KiB free after {now() - start:.0f} s of load: {free()}")
    start, conn = now(), Conn(c.routers[0], *login)
    while now() - start < 30 and min(free()) < 2_000:
        reply = conn("DELRANGE", "c", "d")
        time.sleep(1)
    if min(free()) < 2_000:
        folder = folders[free().index(min(free()))]
        print("DELRANGE:", reply, subprocess.getoutput(f"cd {folder}; du -sk * | xargs"))
    verdict(min(free()) >= 2_000, f"KiB free, {now() - start:.0f} s after the load: {free()}")
