"""A damaged or emptied disk is reported, and never makes a majority with a lagging copy.

Trigger: a node that has got its copy by a move loses all that is in its `store` folder, while `wal` still
begins at position 0 (as it does for a node's first 16 MiB or more of log). One other voter is down, and the
third lacks a write.
Expected: `disk-damaged` or `disk-old`, and TRYAGAIN until the voter that is down returns (as with CONTROL=1,
which deletes the manifest and the tables, and leaves the folder's empty marker files). Happens: the store
passes for a new one and the log for whole, so the clean stop "proves" the disk. The node takes the lagging
copy's image, GET returns the value from before an acknowledged SET, and the write is lost for good.
"""

import os
import signal
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict

isolate()
with Cluster(nodes=4, racks=4, ranges=1, dead_after="5s", balance_moves_per_minute=0) as c:
    r = c.conn()
    assert r("SET", "balance", "old") == b"OK"
    lagging, dark, drained = c.ask("locate", "balance")["voters"]
    [victim] = set(c.named(role="node")) - {lagging, dark, drained}
    c.enact("drain", drained)
    until(
        lambda: sorted(c.ask("locate", "balance")["voters"]) == sorted([lagging, dark, victim]),
        30,
        "the move",
    )
    until(lambda: c.ask("status")["under_replicated"] == 0, 30, "whole")

    c.stop([lagging], signal.SIGTERM)
    until(lambda: r("SET", "balance", "new") == b"OK", 10, "the write")
    c.stop([dark])
    c.stop([victim], signal.SIGTERM)
    store = Path(c.processes[victim]["data_dir"]) / "store"
    for file in store.iterdir():
        if not os.environ.get("CONTROL") or file.name == "manifest" or file.suffix == ".table":
            file.unlink()
    c.start(lagging)
    c.start(victim)

    start, reply = now(), Err()
    while isinstance(reply, Err) and now() - start < 20:
        reply = r("GET", "balance")
    kinds = lambda: sorted({alert["kind"] for alert in c.ask("alerts")})
    print(f"with {dark} down, after {now() - start:.1f} s: GET -> {reply!r}; alerts: {kinds()}")
    c.start(dark)
    until(
        lambda: not isinstance(r("GET", "balance"), Err) and c.ask("status")["under_replicated"] == 0,
        60,
        "whole again",
    )
    final = r("GET", "balance")
    print(f"with every node back: GET -> {final!r}; alerts: {kinds()}")
    verdict(
        reply != b"old" and final == b"new", f"acknowledged 'new'; read {reply!r}, and at the end {final!r}"
    )
