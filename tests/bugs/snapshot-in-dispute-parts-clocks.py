"""A snapshot that is asked for during a dispute makes two copies differ for good, and no settlement mends that.

Promise: during a dispute other keys are served, and `draft settle` ends it. A transaction on a disputed key
only puts a snapshot off (docs/use/snapshots.md). A lost node is repaired unaided.
Trigger: one voter is down, and a balance is altered in a table of the leader. A payment across tags passes on the sound
copy and is declined on the altered one, so its outcome is disputed. A client or a backup then asks for a snapshot.
Operators settle every dispute for the sound copy, and give the silent node up.
Expected: other keys are served throughout. After the settlement no dispute opens, and the range gets a third copy.
Happens: only the copy with no outcome opens the snapshot, so every write to the range gets DISPUTED. That copy also cuts
the next tick of the range's clock to 4 s, and the other does not. The clock is no row, so no settlement covers it.
Afterwards the copies date every ONCE id differently, so each opens a new dispute. No third copy can take an image.
`keep_once` is 20 minutes here. With the default, that tick comes within 17 minutes.
CONTROL=1: no snapshot is asked for.
"""

import os
import signal
import time
from pathlib import Path

from kit import Err, isolate, now, until, verdict
from kit_ranges_lab import divided
from kit_tables import alter, read_table

isolate()
PAY = ("ONCE", "p1", "ATOMIC", "ADD", "{bank}n", -5000000000, "MIN", 0, "ADD", "{z}n", 5000000000)

with divided("{m}", nodes=4, racks=4, dead_after="5s", keep_once="20m") as c:
    r = c.conn()
    assert r("SET", "{bank}n", 7351908246) == b"OK"
    # The bank becomes the busiest tag, and so the home of payments. The bulk takes its balance into a table.
    assert all(r("ATOMIC", "ADD", "{bank}n", 0, "ADD", f"{{other{number}}}", 1) == [] for number in range(60))
    assert all(r("SET", "bulk", os.urandom(256 << 10)) == b"OK" for _ in range(100))
    place = c.ask("locate", "{bank}")
    altered = place["leader"]
    sound, lost = (name for name in place["voters"] if name != altered)
    disputes = lambda: [
        line[14:] for line in c.cli("disputes").stdout.splitlines() if ", the " in line and line[0] != " "
    ]

    c.enact("hold", lost, "--for", "10m")
    c.stop([lost])
    time.sleep(2)
    # A table may also hold a dead block with an earlier version of the row.
    c.stop([altered], signal.SIGTERM)
    store = Path(c.processes[altered]["data_dir"]) / "store"
    found = sum(read_table(table).count(b"7351908246") for table in store.glob("*.table"))
    print("the balance is in", found, "blocks")
    for _ in range(found):
        alter(str(store), b"7351908246", b"1351908246")
    c.start(altered)
    for _ in range(4):
        time.sleep(3)
        if c.ask("locate", "{bank}")["leader"] == altered:
            break
        c.stop([sound], signal.SIGTERM)
        c.start(sound)
    until(
        lambda: r("SET", "a", 1) == b"OK" and c.ask("locate", "{bank}")["leader"] == altered, 10, "the lead"
    )
    assert isinstance(paid := r(*PAY), Err), (paid, r("MGET", "{bank}n", "{z}n"), disputes())
    until(disputes, 20, "the dispute")
    assert r("ONCE", "before", "INCR", "b") == 1

    if not os.environ.get("CONTROL"):
        print("SNAPSHOT CREATE ->", r("SNAPSHOT", "CREATE"))
    time.sleep(11)
    print("in dispute:", disputes())
    print("SET of another key ->", during := r("SET", "a", 2))
    for _ in range(3):
        if disputes():
            c.enact("settle", "--range", place["range"], "--keep", sound)
            time.sleep(4)
    print("settled; in dispute:", disputes(), "balances:", r("MGET", "{bank}n", "{z}n"))
    after = [r("ONCE", f"after{number}", "INCR", f"c{number}") for number in range(2)]
    print("new ONCE writes ->", after)

    c.enact("hold", lost, "--for", "1s", allow=["hold"])
    began, is_repaired = now(), lambda: lost not in c.ask("locate", "{bank}")["voters"]
    while not is_repaired() and now() - began < 30:
        time.sleep(1)
    print(c.cli("disputes").stdout)
    verdict(
        during == b"OK" and not disputes() and is_repaired(),
        f"other keys served: {during == b'OK'}; new disputes after the settlement: {len(disputes())}; repaired: {is_repaired()}",
    )
