"""A move never ends in a range that has a voter with a full disk, and that voter can then not be drained.

Promise: drains finish under load and docs/operate/alerts.md advises moving copies for `disk-full`.
Trigger: n1's disk fills up while clients write. A move of one of its fellow voters is ordered: here by a
drain of n2, but a new node, a split or balancing would do. Then operators drain n1.
Expected: both drains end.
Got: each range of both nodes stays joint for good, and neither node ever empties.
CONTROL=1 drains the full node first, and n2 afterwards.
"""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

from kit import BIN, OLD, Cluster, isolate, now, until, verdict

isolate()
CONTROL = os.environ.get("CONTROL") == "1"
with Cluster(
    bin_dir=OLD if os.environ.get("OLD") else BIN,
    nodes=6,
    racks=6,
    ranges=24,
    dead_after="4s",
    balance_moves_per_minute=0,
    memory="128MiB",
) as c:
    data = c.processes["n1"]["data_dir"]
    c.stop(["n1"], signal.SIGTERM)
    subprocess.run(
        f"rm -f {data}/reserve* && mv {data} {data}.old && mkdir {data} && mount -t tmpfs -o size=400m,mode=700 tmpfs {data} && cp -a {data}.old/. {data}",
        shell=True,
        check=True,
    )
    c.start("n1")
    keys = [f"key:{i * 2**32 // 24 + 99999:08x}" for i in range(24)]
    r = c.conn()
    write = lambda: all(x == b"OK" for x in r.pipe([("SET", k, os.urandom(100)) for k in keys]))
    node = lambda name: next(x for x in c.ask("status")["nodes"] if x["name"] == name)
    until(write, 30, "writes")
    until(lambda: c.ask("status")["under_replicated"] == 0, 30, "whole")
    time.sleep(2)
    with open(f"{data}/something-else", "wb") as other:
        os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(data).free - (30 << 20))
    until(lambda: (write(), node("n1")["stats"]["disk_full"])[1], 30, "a full disk")

    def load_until(condition: Callable[[], object], seconds: float) -> Any:
        start = now()
        while now() - start < seconds and not condition():
            write()
            time.sleep(0.3)

    load_until(lambda: False, 2)
    first, second = ("n1", "n2") if CONTROL else ("n2", "n1")
    c.enact("drain", first)
    load_until(lambda: node(first)["copies"] == 0, 15)
    c.enact("drain", second)
    start, left = now(), lambda: [node(name)["copies"] for name in ("n1", "n2")]
    load_until(lambda: left() == [0, 0], float(os.environ.get("WAIT", 90)))
    holds, words = (
        left() == [0, 0],
        f"{now() - start:.0f} s after the second drain, n1 and n2 hold {left()} copies, and {c.ask('status')['moves_open']} moves are open",
    )
    if not holds:
        print(c.cli("status").stdout, c.cli("health").stdout)
    c.stop(["n1"])
    subprocess.run(["umount", "-l", data])
    verdict(holds, words)
