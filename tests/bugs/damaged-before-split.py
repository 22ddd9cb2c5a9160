"""A damaged disk never makes a majority with a lagging copy.

Trigger: node A was away during a split, and its last checkpoint fell while it caught up, so that holds the
upper half as an empty copy. It then ran the split from the log, and acknowledged a write to the upper half
together with C. Now C is down, B lacks that write, and A starts with a table missing that holds only keys of
the lower half.
Expected: the upper half gives TRYAGAIN until C returns, or the new value. CONTROL=1 deletes no table.
Happens: the replay stops short of the split, and so drops A's entries for the upper half. But the empty copy
is not fenced, so A's clean stop still proves it. It takes B's image, the old value is served, and the write
is lost for good.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, until, verdict
from kit_tables import readable

isolate()
with Cluster(nodes=4, racks=4, ranges=1, dead_after="2s", balance_moves_per_minute=0) as c:
    r = c.conn()
    voters, whole = (
        lambda key: set(c.ask("locate", key)["voters"]),
        lambda: c.ask("status")["under_replicated"] == 0,
    )
    assert r("SET", "a", "x") == b"OK"
    first_checkpoint_mib = lambda name: 16 * (1 + (int(name[1:]) - 1) % 3)
    a, lagging, third = sorted(voters("a"), key=first_checkpoint_mib)
    [spare] = set(c.named(role="node")) - voters("a")
    tables = lambda: set((Path(c.processes[a]["data_dir"]) / "store").glob("*.table"))
    c.enact("hold", a, lagging, third, spare, "--for", "1h")
    c.stop([a], signal.SIGTERM)
    for i in range(4 * (first_checkpoint_mib(a) + 8)):
        until(lambda: r("SET", f"lower:{i:04}", os.urandom(256 << 10)) == b"OK", 10, "a write")
    c.enact("split", "m")
    until(lambda: c.ask("status")["ranges"] == 2, 20, "the split")
    until(lambda: r("SET", "z", "old") == b"OK", 10, "a write")

    # One of the halves moves from the third voter to the spare node, so that they differ in one voter.
    for name in a, lagging, spare:
        c.enact("edit", name, "--weight", 2, allow=["weight"])
    c.enact("limits", "--balance-moves-per-minute", 60)
    time.sleep(22)  # A range rests after a split.
    c.start(a)
    until(lambda: voters("a") != voters("z") and whole(), 30, "a balance move")
    assert voters("a") & voters("z") == {a, lagging}, (voters("a"), voters("z"))
    [dark] = voters("z") - voters("a")

    c.stop([lagging], signal.SIGTERM)
    until(lambda: r("SET", "z", "new") == b"OK", 10, "the write")
    c.stop([dark])
    c.stop([a], signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        max(tables(), key=lambda file: file.stat().st_size * (b"lower:" in readable(file))).unlink()
    c.start(lagging)
    c.start(a)

    start, reply = now(), Err()
    while isinstance(reply, Err) and now() - start < 20:
        reply = r("GET", "z")
    kinds = lambda: sorted({alert["kind"] for alert in c.ask("alerts")})
    print(f"with {dark} down, after {now() - start:.1f} s: GET -> {reply!r}; alerts: {kinds()}")
    c.start(dark)
    time.sleep(3)
    until(lambda: not isinstance(r("GET", "z"), Err) and whole(), 60, "whole again")
    final = r("GET", "z")
    print(f"with every node back: GET -> {final!r}; alerts: {kinds()}")
    verdict(
        reply != b"old" and final == b"new", f"acknowledged 'new'; read {reply!r}, and at the end {final!r}"
    )
