"""Plain writes run past the margin and use up both ballasts. The nodes then wait for space for good, and
deletes cannot free them.

Promise: below the margin a node takes only deletes and reads, deleted rows free their space and
docs/internals/storage.md on full disks.
Trigger: three nodes, each on its own small file system, and a bulk load that goes on until it gets DISKFULL.
No fault.
Expected: reads and deletes work, and once every key is deleted, writes are taken again.
What happens: every DEL is acknowledged, but SET gets DISKFULL from then on, also after a restart (RESTART=1).
The rows that wait in the write buffer are not counted against the margin. Their checkpoint does not fit, and
without it neither the log nor the deleted rows can go. Timing decides, so run it several times.
CONTROL=1: the nodes have --memory 128MiB, so that the buffer is smaller than the margin. SIZE and MEM choose
the file systems' size and the nodes' --memory.
"""

import collections
import glob
import os
import shutil
import signal
import subprocess
import threading
import time

from kit import Cluster, Err, isolate, now, verdict
from kit_operators import must, patiently, waits

isolate()

size, memory = (
    os.environ.get("SIZE", "300m"),
    "128MiB" if os.environ.get("CONTROL") else os.environ.get("MEM", "1GiB"),
)
with Cluster(nodes=3, racks=3, ranges=4, memory=memory) as c:
    nodes = c.named(role="node")
    folders = [c.processes[name]["data_dir"] for name in nodes]
    for name, folder in zip(nodes, folders):
        c.stop([name], signal.SIGTERM)
        os.rename(folder, folder + ".old")
        os.mkdir(folder, 0o700)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", folder], check=True)
        subprocess.run(["cp", "-a", folder + ".old/.", folder], check=True)
        shutil.rmtree(folder + ".old")
        c.start(name)
        time.sleep(1)
    must(waits(c, 30))
    free = lambda: [shutil.disk_usage(folder).free >> 20 for folder in folders]
    written, began = [], now()

    def load(worker: int) -> None:
        conn, value, count, refused = c.conn(), os.urandom(256 << 10), 0, 0
        while refused < 40 and now() - began < 40:
            keys = [
                bytes([(worker * 37 + i * 61) % 256 or 1]) + b"%d-%d" % (worker, count + i) for i in range(8)
            ]
            count += 8
            replies = conn.pipe([("SET", key, value) for key in keys])
            written.extend(
                key
                for key, reply in zip(keys, replies)
                if not str(reply).startswith(("DISKFULL", "TRYAGAIN"))
            )
            if any(isinstance(reply, Err) for reply in replies):
                refused += 1
                time.sleep(0.1)

    threads = [threading.Thread(target=load, args=(worker,)) for worker in range(8)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    time.sleep(12)
    print(f"{len(written) // 4} MiB written; free MiB {free()}")
    read, left, began = patiently(c, 5, "STRLEN", written[0]), written, now()
    while left and now() - began < 20:
        batch, left = left[:200], left[200:]
        replies = c.conn().pipe([("DEL", key) for key in batch])
        left += [key for key, reply in zip(batch, replies) if isinstance(reply, Err)]
    print("deletes:", collections.Counter(str(reply)[:40] for reply in replies), "left", len(left))
    began = now()
    writes = [patiently(c, 45 - (now() - began), "SET", bytes([first]), 1) for first in (1, 70, 140, 210)]
    if os.environ.get("RESTART") and writes != [b"OK"] * 4:
        c.stop(nodes)
        [c.start(name) for name in nodes]
        writes = [patiently(c, 85 - (now() - began), "SET", bytes([first]), 1) for first in (1, 70, 140, 210)]
        print("after a restart:", [c.runs(name) for name in nodes], writes)
    stuck = [name for name in nodes if "waiting for space" in open(c.processes[name]["log"]).read()]
    print(subprocess.run(["du", "-sm", *glob.glob(folders[0] + "/*")], capture_output=True, text=True).stdout)
    verdict(
        not isinstance(read, Err) and not left and writes == [b"OK"] * 4,
        f"a read gave {str(read)[:30]}; {len(left)} of {len(written)} keys cannot be deleted; {now() - began:.0f} s later SET gives { {str(w)[:20] for w in writes} }; "
        f"free MiB {free()}; logged 'waiting for space': {stuck}",
    )
