"""A disk that is put back from a backup is found old, and never makes a majority with a lagging copy.

Trigger: a whole backup is unpacked over a node's data folder without emptying it (`cp -a`, `tar x`, `rsync`
with no `--delete`). That brings back the old manifest, and leaves the newer files of the log. The node has
got a copy since.
ONLY_STORE=1 puts back `store/` alone, as when that is a volume of its own.
Expected: `disk-old` or `disk-damaged`, and TRYAGAIN until the voter that is down returns, as with CONTROL=1,
which empties the folder first. Happens: the replay skips the records of the copy that the store lacks, and
the log's clean stop "proves" the disk. The node takes the lagging copy's image, and an acknowledged write is
lost. The store is neither new nor empty.
"""

import os
import shutil
import signal
import time
from pathlib import Path
from typing import Any

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
with Cluster(nodes=4, racks=4, ranges=1, dead_after="5s", balance_moves_per_minute=0) as c:
    r, whole = c.conn(), lambda: c.ask("status")["under_replicated"] == 0
    assert r("SET", "balance", "old") == b"OK"
    first, second, third = c.ask("locate", "balance")["voters"]
    [spare] = set(c.named(role="node")) - {first, second, third}
    lagging, dark, victim = first, second, third

    def move(source: str, voters: Any) -> Any:
        c.enact("drain", source)
        until(
            lambda: sorted(c.ask("locate", "balance")["voters"]) == sorted(voters) and whole(), 30, "the move"
        )
        c.enact("undrain", source)
        time.sleep(2)

    move(victim, [first, second, spare])  # So that it has had a copy, and a checkpoint.
    data, backup = Path(c.processes[victim]["data_dir"]), c.scratch / "backup"
    c.stop([victim], signal.SIGTERM)
    shutil.copytree(data, backup)
    c.start(victim)
    time.sleep(2)
    move(spare, [first, second, victim])

    c.stop([lagging], signal.SIGTERM)
    until(lambda: r("SET", "balance", "new") == b"OK", 10, "the write")
    c.stop([dark])
    c.stop([victim], signal.SIGTERM)
    part = "store" if os.environ.get("ONLY_STORE") else ""
    if part or os.environ.get("CONTROL"):
        shutil.rmtree(data / part)
    shutil.copytree(backup / part, data / part, dirs_exist_ok=True)
    c.start(lagging)
    c.start(victim)

    start, reply = now(), Err()
    while isinstance(reply, Err) and now() - start < 20:
        reply = r("GET", "balance")
    kinds = lambda: sorted({alert["kind"] for alert in c.ask("alerts")})
    print(f"with {dark} down, after {now() - start:.1f} s: GET -> {reply!r}; alerts: {kinds()}")
    c.start(dark)
    until(lambda: not isinstance(r("GET", "balance"), Err) and whole(), 60, "whole again")
    final = r("GET", "balance")
    print(f"with every node back: GET -> {final!r}; alerts: {kinds()}")
    verdict(
        reply != b"old" and final == b"new", f"acknowledged 'new'; read {reply!r}, and at the end {final!r}"
    )
