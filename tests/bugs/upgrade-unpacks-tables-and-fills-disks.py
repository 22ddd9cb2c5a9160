"""The upgrade's conversion writes compressed tables again without compression, and fills every disk.

Promise: Folders are encrypted while they serve (CHANGELOG.md, step 3).
Trigger: the nodes get more memory at the upgrade, as they do by default (`--memory` goes from 1GiB to `auto`). To
keep this small, it goes from 128MiB to 1GiB. The values compress well, and the disks are under half full.
Expected: since no client has written anything meanwhile, the cluster still takes a write.
Happens: a store that is smaller than about two thirds of `--memory` is no longer compressed. So the conversion
multiplies each table, and goes on past the margin. Every node gives DISKFULL for good, and plain files stay.
CONTROL=1: the nodes keep their memory. DEFAULTS=1: no node is given `--memory`, which takes 8 GiB of tmpfs.
"""

import os
import time

from kit import Cluster, isolate, verdict
from kit_store import du, free, own_disk, problems, retry
from kit_store_lab import PREVIOUS, disk_key, upgrade

isolate()

DEFAULTS = bool(os.environ.get("DEFAULTS"))
DISK_MIB, ACCOUNTS = (2600, 3500) if DEFAULTS else (400, 700)


def record() -> bytes:
    """Fields of a fixed width, as in a payment file."""
    return b"".join(os.urandom(12).hex().encode().ljust(128) for _ in range(64))


with Cluster(PREVIOUS, nodes=3, racks=3, ranges=2, memory="128MiB") as c:
    nodes = c.named(role="node")
    folders = [c.processes[name]["data_dir"] for name in nodes]

    def set_memory(*option: str) -> None:
        for argv in (c.processes[name]["argv"] for name in nodes):
            at = argv.index("--memory") if "--memory" in argv else len(argv)
            argv[at : at + 2] = option

    def usage() -> str:
        return (
            f"stores of {[du(it + '/store') for it in folders]} MiB, {[free(c, it) for it in nodes]} MiB free"
        )

    if DEFAULTS:
        set_memory()
    for name in nodes:
        own_disk(c, name, DISK_MIB)
    client = c.conn()
    for account in range(ACCOUNTS):
        writes = [("SET", f"{{a{account:04}}}:{number:03}", record()) for number in range(100)]
        for write, reply in zip(writes, client.pipe(writes), strict=True):
            assert reply == b"OK" or (reply := retry(client, *write)) == b"OK", reply
    time.sleep(3)
    print("before:", usage())
    assert min(free(c, name) for name in nodes) > DISK_MIB // 4

    if os.environ.get("CONTROL"):
        set_memory("--memory", "1GiB" if DEFAULTS else "128MiB")
    elif not DEFAULTS:
        set_memory("--memory", "1GiB")
    upgrade(c)
    plain = [
        name
        for name, folder in zip(nodes, folders, strict=True)
        if c.cli("disk-key", "status", disk_key(c, name), "--data-dir", folder, "--wait", "8s").returncode
    ]
    client = c.conn()
    reply = retry(client, "SET", "x", 1)
    print("after:", usage(), problems(c), "a read:", str(retry(client, "STRLEN", "{a0001}:001"))[:80])
    verdict(reply == b"OK", f"a write got {reply!r}, and these still have plain files: {plain}")
