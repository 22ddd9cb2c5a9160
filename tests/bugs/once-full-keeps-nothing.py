"""A copy whose disk was once full for a moment keeps none of the rows that it later gives up.

Promise: docs/trust/second-opinions.md: when a copy is rebuilt, `kept` lists the rows that it gave up, for `delete_after`.
Trigger: another file fills a follower's disk for a few seconds, and is deleted. The follower catches up. Later, with
plenty of room, one value is altered in its memory, and it is outvoted and rebuilt.
Expected: `kept` lists its version of that row, and only that row is replaced.
Got: it erases the whole range as the image begins, and keeps nothing.
CONTROL=1 does not fill the disk.
"""

import os
import time
from pathlib import Path

from kit import Cluster, isolate, until, verdict
from kit_operators import flip
from kit_store import free, full_nodes, own_disk, retry

isolate()
with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    node, r = "n3", c.conn()
    own_disk(c, node, 200)
    for n in range(100):
        assert retry(r, "SET", f"k{n}", "v") == b"OK"
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        filler = Path(c.processes[node]["data_dir"]) / "filler"
        filler.write_bytes(bytes(free(c, node) - 20 << 20))
        until(lambda: full_nodes(c) == [node], 20, "a full disk")
        for n in range(30):
            assert retry(r, "SET", f"k{n}", "w") == b"OK"
            time.sleep(0.1)
        filler.unlink()
        until(lambda: not full_nodes(c) and not c.ask("status")["under_replicated"], 30, "the catching up")
    for n in range(30):
        assert retry(r, "SET", f"k{n}", "x") == b"OK"
    assert retry(r, "SET", "balance", "EUR-0001000") == b"OK"
    time.sleep(5)
    images = lambda: Path(c.processes[node]["log"]).read_text().count("image taken")
    before = images()
    assert flip(c.processes[node]["pid"], b"EUR-0001000", b"EUR-0009000")
    until(lambda: r("SET", "balance", "other", "NX", "GET") and images() > before, 60, "the rebuild")
    time.sleep(3)
    kept = c.cli("kept", node, "--rows", "--key", c.dir / "keys/backup.key")
    print(f"images before: {before}; {free(c, node)} MiB free;", [it["kind"] for it in c.ask("alerts")])
    verdict("balance" in kept.stdout, f"`kept {node}` says: {kept.stdout}{kept.stderr}")
