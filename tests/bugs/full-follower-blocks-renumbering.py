"""While one follower's disk is full, writes whose numbers a range has forgotten get UNKNOWN, some routers' for good.

Promise: a range serves its writes while two of its three voters are sound, whatever the dates are.
Trigger: one follower's disk is full, so it answers pings and takes no entries. A range has had to drop replies.
By default, 32 clients send GETSET on a value of 1 MB at once, twice a second. No date is wrong.
With DATE=1 a router once ran with its date a day ahead, for 32 such GETSETs. Later a router restarts, and sends INCR.
Expected: the writes succeed, as they do with that follower stopped (STOPPED=1).
Got: the leader waits for the full follower's disclaimer, and ends the wait with `Interrupted`. So the router never
learns which number to pass. With DATE=1 every write of that router to the range gets UNKNOWN after 3.5 s.
REFILL=1 empties that follower's disk instead, and it is refilled at 1 MiB/s. CONTROL=1 leaves the disk alone.
"""

import collections
import os
import shutil
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kit import Cluster, Conn, Err, isolate, now, until, verdict
from kit_faults import shifted_date
from kit_operators import fill, patiently
from kit_store import free, full_nodes, own_disk

isolate()
DATE, CONTROL, STOPPED, REFILL = (bool(os.environ.get(it)) for it in ("DATE", "CONTROL", "STOPPED", "REFILL"))
BIG = bytes(1_000_000)

with Cluster(nodes=3, racks=3, ranges=1, routers=2, dead_after="10m", repair_bytes_per_s="1MiB") as c:

    def restart(router: int, threads: int, **options: object) -> list[Conn]:
        name = f"router{router + 1}"
        c.stop([name], signal.SIGTERM)
        argv = c.processes[name]["argv"]
        if "--threads" in argv:
            del argv[argv.index("--threads") : argv.index("--threads") + 2]
        c.start(name, "--threads", threads, **options)
        assert patiently(c, 15, "GET", "ready", router=router) is None
        return [c.conn(router) for _ in range(threads)]

    own_disk(c, "n3", 400)
    assert patiently(c, 15, "SET", "big", BIG) == b"OK"
    if DATE:
        offset = c.scratch / "offset"
        offset.write_bytes(struct.pack("q", 86_400))
        for _ in range(2):
            for conn in restart(0, 16, env=shifted_date(offset)):
                assert conn("GETSET", "big", BIG) == BIG
    other = c.conn(1)
    assert other("INCR", "n") == 1
    if STOPPED:
        c.stop(["n3"])
    elif REFILL:
        fill(other, [(f"row{n}", os.urandom(10_000)) for n in range(4000)])
        c.stop(["n3"])
        for part in Path(c.processes["n3"]["data_dir"]).iterdir():
            shutil.rmtree(part) if part.is_dir() else part.unlink()
        c.start("n3")
    elif not CONTROL:
        filler = Path(c.processes["n3"]["data_dir"]) / "filler"
        subprocess.run(["fallocate", "-l", f"{free(c, 'n3') - 35}M", filler], check=True)
        until(lambda: full_nodes(c) == ["n3"], 20, "a full disk")
    time.sleep(3)
    assert other("INCR", "n") == 2

    conns = restart(0, 4) if DATE else restart(0, 16) + restart(1, 16)
    words = ("INCR", "n") if DATE else ("GETSET", "big", BIG)
    replies: collections.Counter[str] = collections.Counter()
    end = now() + 20
    with ThreadPoolExecutor(len(conns)) as pool:
        while now() < end:
            for reply in pool.map(lambda conn: conn(*words), conns):
                replies[reply.split()[0] if isinstance(reply, Err) else "ok"] += 1
            time.sleep(0.5)
    verdict("UNKNOWN" not in replies, f"replies in 20 s: {dict(replies)}")
