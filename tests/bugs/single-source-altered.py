"""An altered row on one copy reaches every copy and is served.

Trigger: the leader is killed with three committed writes not yet on its own disk, and no copy stores them for
it. A second copy's disk is emptied. On the third, a value changes under a valid checksum.
Expected: the true value, which the first copy still holds, or an error. CONTROL=1 alters nothing. Happens:
the other two take the third's image as their single source, and GET returns the altered value.
"""

import os
import shutil
import signal
import struct
import subprocess
import time
import zlib
from pathlib import Path
from typing import Any

from kit import Cluster, isolate, until, verdict

isolate()


def alter(store: Any, old: bytes, new: bytes) -> Any:
    for table in Path(store).glob("*.table"):
        data, offset = bytearray(table.read_bytes()), 0
        if (at := data.find(old)) < 0:
            continue
        while (end := offset + 12 + struct.unpack_from("<I", data, offset + 4)[0]) <= at:
            offset = end
        number = int(table.stem)
        checksum = lambda: struct.pack(
            "<I", zlib.crc32(data[offset + 4 : end], (number << 24 | number >> 8) & 0xFFFFFFFF ^ offset)
        )
        assert data[offset : offset + 4] == checksum()
        data[at : at + len(new)] = new
        data[offset : offset + 4] = checksum()
        return table.write_bytes(data)
    raise RuntimeError("the row is in no table")


with Cluster(nodes=3, racks=3, ranges=1, dead_after="60s", memory="128MiB") as c:
    shim, flag, padding = c.scratch / "slow.so", c.scratch / "slow", os.urandom(8000)
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-o", shim, Path(__file__).resolve().with_name("core-slow-log.c")],
        check=True,
    )
    leads = lambda name: any(node["name"] == name and node["leaders"] for node in c.ask("status")["nodes"])
    r = c.conn()
    assert r("SET", "balance", b"=1000=" + padding) == b"OK"
    leader = c.ask("locate", "balance")["leader"]
    emptied, altered = [name for name in c.named(role="node") if name != leader]
    c.stop([leader], signal.SIGTERM)
    c.start(leader, env={**os.environ, "LD_PRELOAD": str(shim), "SLOW_FLAG": str(flag)})
    time.sleep(3)
    until(lambda: c.ask("status")["under_replicated"] == 0 and leads(leader), 30, "the usual leader")
    flag.touch()
    assert [r("INCR", "counter") for _ in range(3)] == [1, 2, 3]
    c.stop([leader])
    for i in range(120):
        until(lambda: r("SET", f"bulk:{i}", os.urandom(256 << 10)) == b"OK", 10, "a write")
    c.stop([emptied, altered], signal.SIGTERM)
    shutil.rmtree(c.processes[emptied]["data_dir"])
    if not os.environ.get("CONTROL"):
        alter(c.processes[altered]["data_dir"] + "/store", b"=1000=" + padding[:16], b"=9000=")
    for name in leader, emptied, altered:
        c.start(name)
    time.sleep(3)
    until(lambda: c.ask("status")["under_replicated"] == 0, 60, "whole")
    reply = r("GET", "balance")[:6]
    verdict(reply != b"=9000=", f"GET -> {reply!r}; alerts {sorted({a['kind'] for a in c.ask('alerts')})}")
