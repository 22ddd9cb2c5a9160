"""A node that was down when a dispute was settled keeps its mark for good, and so never erases its disk
after a drain and retirement.

Promise: "a drained one then erases its data".
Trigger: a holder of a version is stopped and repaired around. The dispute is settled. The node returns, and
is later drained and retired.
Expected: it erases its log and its store.
What happens: it erases nothing, says "its own map does not show it drained", and `disputes` says that no row
is in dispute.
CONTROL=1: it returns before the settlement.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, verdict
from kit_operators import draft, fill, must, open_dispute, patiently, waits
from kit_tables import readable

isolate()

CONTROL = os.environ.get("CONTROL")

with Cluster(
    nodes=5,
    racks=5,
    ranges=1,
    dead_after="3s",
    delete_after="1s",
    balance_moves_per_minute=0,
    memory="128MiB",
) as c:
    reader = ["--key", c.dir / "keys/backup.key"]
    fill(c.conn(), ((f"key:{i:02x}", "card 4111-1111-1111-1111") for i in range(256)))
    altered, sound, down = c.ask("locate", "balance")["voters"]
    open_dispute(c, "balance", altered, down)
    must(waits(c, 30, "--dead", down))
    must(waits(c, 60))
    c.stop([altered], signal.SIGTERM)
    must(waits(c, 30, "--dead", altered))
    print(waits(c, 30).stderr)
    if CONTROL:
        c.start(altered)
        time.sleep(5)
    done = c.cli("submit", draft(c, "settle", "--range", 0, "--keep", sound, *reader)[0], *reader)
    print(done.returncode, done.stdout, done.stderr)
    if not CONTROL:
        c.start(altered)
    time.sleep(6)
    print(patiently(c, 5, "GET", "balance"), c.cli("disputes", *reader).stdout)
    c.enact("drain", altered)
    must(waits(c, 60))
    time.sleep(2)
    c.enact("retire", altered)
    time.sleep(8)
    erased = lambda: "has erased" in Path(c.processes[altered]["log"]).read_text()
    if not erased():
        c.stop([altered], signal.SIGTERM)
        c.start(altered)
        time.sleep(4)
        print((c.scratch / f"{altered}.stderr").read_text())
    holding = [
        path.name
        for path in Path(c.processes[altered]["data_dir"]).rglob("*")
        if path.is_file() and any(word in readable(path) for word in (b"4111-1111", b"EUR-000"))
    ]
    verdict(erased(), f"erased: {erased()}; files that still hold clients' values: {holding}")
