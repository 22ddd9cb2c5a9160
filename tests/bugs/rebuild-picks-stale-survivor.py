"""`draft rebuild` builds on the stale one of two surviving copies, and destroys the current one.

Promise: docs/operate/operating.md, "Rebuild from the surviving copies": only writes "that had reached only the
lost copies are gone".
Trigger: five copies. One node is stopped for maintenance, under a hold, and misses some writes. Three other
nodes are lost for good. The held node is started again, so two copies survive: one that has every write, and
one that is behind. Operators rebuild as the guide says.
Expected: every acknowledged write can be read, since a running copy holds them all.
What happens: the draft names the survivor that comes first in the charter, and operators cannot choose. The
other survivor drops its copy, and every write since the maintenance began is gone.
EMPTY=1: the node comes back with a new disk instead. It is still chosen, the only full copy is dropped, and
the range never serves again.
CONTROL=1: the node under maintenance is the survivor that comes last in the charter.
"""

import os
import shutil
import signal
import time

from kit import Cluster, Err, isolate, until, verdict
from kit_operators import draft, fill, must, patiently, waits

isolate()

with Cluster(nodes=8, racks=8, ranges=1, copies=5, dead_after="3s", balance_moves_per_minute=0) as c:
    keys = [f"account:{i}" for i in range(100)]
    fill(c.conn(), ((key, "old") for key in keys))
    first, *lost, last = sorted(c.ask("locate", keys[0])["voters"])
    held, current = (last, first) if os.environ.get("CONTROL") else (first, last)
    c.enact("hold", held, "--for", "2h")
    must(c.cli("can-stop", held, "--within", "1m"))
    c.stop([held], signal.SIGTERM)
    fill(c.conn(), ((key, "new") for key in keys))
    time.sleep(2)  # All four running copies have every write.
    c.stop(lost)
    if os.environ.get("EMPTY"):
        shutil.rmtree(c.processes[held]["data_dir"])
    c.start(held)
    until(lambda: "sign a waiver" in c.cli("status").stdout, 30, "the limit of deaths")
    c.enact("waiver", *lost)
    must(waits(c, 60, "--dead", *lost))
    proposal, said = draft(c, "rebuild", *lost)
    print(f"{current} has every write, and {held} has not. The draft says:\n{said}")
    must(c.cli("submit", proposal))
    waited = waits(c, 60)
    print("wait:", waited.stdout.strip() or waited.stderr.strip().splitlines()[-1])
    if isinstance(reply := patiently(c, 10, "GET", keys[0]), Err):
        print(
            c.cli("status").stdout.split("NODE")[0],
            "another rebuild:",
            c.cli("draft", "rebuild", *lost).stderr,
        )
        verdict(False, f"the range does not serve, though {current} had a full copy: {reply}")
    got = c.conn().pipe([("GET", key) for key in keys])
    print("kept:", c.cli("kept", current, "--key", c.dir / "keys/backup.key").stdout.strip()[:300])
    verdict(
        got == [b"new"] * 100,
        f"{100 - got.count(b'new')} of 100 acknowledged writes are lost, all of which {current} had: {set(got)}",
    )
