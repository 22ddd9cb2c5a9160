"""One DELRANGE with a long bound keeps `restore --until --under` from ever finishing, after it has closed its keys.

Promise: Before it loads anything, a restore to a moment reads the whole way and refuses what it cannot pass. An
interrupted restore resumes.
Trigger: a client purges up to the greatest key with a prefix, which is 4,096 bytes long. No stored key is long.
Expected: the restore succeeds, or is refused before it closes any key.
Happens: it stops part way with "key is too large", and so does every `--resume`. No backup can be taken until it is
given up. `--under` is put in front of the purge's bounds too, and nothing checks or shortens those.
CONTROL=1: the bound is short.
"""

import os

from kit import Cluster, Conn, Err, isolate, verdict
from kit_feed import archive_all
from kit_restore_lab import feed_options
from kit_store import purger

isolate()

with Cluster(nodes=3, racks=3, ranges=1, feeders=1) as c:
    client, place = Conn(c.routers[0], *purger(c)), c.scratch / "monday"
    assert client("MSET", "{alice}:balance", 70, "{alice}:draft:1", 1) == b"OK"
    archive_all(c)
    digest = c.ask("backup", "create", "--to", place)["digest"]
    start = b"{alice}:draft:"
    assert client("DELRANGE", start, start.ljust(20 if os.environ.get("CONTROL") else 4096, b"\xff")) == b"OK"
    archive_all(c)

    restore = (
        "restore",
        "--from",
        place,
        "--digest",
        digest,
        *feed_options(c),
        "--prefix",
        "{alice}",
        "--under",
        "old/",
    )
    done = c.cli(*restore, "--until", "end")
    if isinstance(client("GET", "old/{alice}:balance"), Err):
        done = c.cli(
            *restore, "--until", "beat:" + done.stderr.partition("(beat:")[2].partition(")")[0], "--resume"
        )
    found = client("MGET", "old/{alice}:balance", "old/{alice}:draft:1")
    verdict(
        found == [None if done.returncode else b"70", None],
        f"the restore exits {done.returncode} ({done.stderr.strip()[-60:]}), and clients get {found}",
    )
