"""No flood of refusals fills the access log's disk, and no user gets others' writes refused.

Trigger: a read-only user with a prefix sends 14,000 `RANGE`s from a binary key of 4 KiB that is not its own.
Got: lines of 20 kB, within the burst of 65,536. They fill a log disk of 256 MiB, and another user's write gets NOLOG.
CONTROL=1 uses a key of 40 bytes.
"""

import os
import signal
import subprocess
import time

from kit import Cluster, Conn, isolate, now, until, verdict

isolate()
KEY = b"\xff" * (40 if os.environ.get("CONTROL") else 4096)

with Cluster(nodes=3, racks=3, ranges=1) as c:
    added = c.cli("user", "--users", c.dir / "users.toml", "add", "ann", "--read-only", "--prefix", "report:")
    disk, argv = c.scratch / "log-disk", c.processes["router1"]["argv"]
    disk.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk])
    try:
        argv[argv.index("--log-file") + 1] = disk / "router.log"
        c.stop(["router1"], signal.SIGTERM)
        c.start("router1", "--log-writes")
        time.sleep(2)
        teller, ann = c.conn(), Conn(c.routers[0], "ann", added.stdout.split()[-1])
        until(lambda: teller("SET", "k", 1) == b"OK", 20, "the range serves")
        began = now()
        assert all(ann("RANGE", KEY, "").startswith("NOPERM") for _ in range(14_000))
        took = now() - began
        time.sleep(1)
        reply, size = teller("SET", "k", 2), (disk / "router.log").stat().st_size
    finally:
        subprocess.call(["umount", "--lazy", disk])
    verdict(
        reply == b"OK",
        f"14,000 refusals in {took:.1f} s logged {size:,} bytes; another user's SET got {reply!r}",
    )
