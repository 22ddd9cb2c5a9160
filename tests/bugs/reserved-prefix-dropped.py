"""A restore silently leaves out every key that begins with "countersign:unfinished-restore".

Promise: any key may be written, a backup holds every key, and a restore gives them all back.
Trigger: a client writes such a key. No page reserves the prefix, and the write is acknowledged.
Expected: the write is refused, or the key is restored. Happens: the restore exits 0 without the key and its
ONCE id, and says nothing. The filter is meant for backups of 0.3.0.
CONTROL=1: the key has another name.
"""

import os

from kit import Cluster, isolate, verdict

isolate()

key = (
    "countersign:finished-restores:count"
    if os.environ.get("CONTROL")
    else "countersign:unfinished-restores:count"
)
with (
    Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as source,
    Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", port=6500, base_port=7500) as target,
):
    assert source.conn()("SET", "other", 1) == b"OK"
    if (reply := source.conn()("SET", key, 7)) != b"OK":
        verdict(True, f"the write was refused: {reply}")
    digest = source.ask("backup", "create", "--to", source.scratch / "monday")["digest"]
    done = target.cli("restore", "--from", source.scratch / "monday", "--digest", digest)
    assert done.returncode == 0, done.stderr
    got = target.conn()("GET", key)
    verdict(got == b"7", f"{done.stdout.splitlines()[0]!r}, stderr {done.stderr!r}; GET {key} gives {got}")
