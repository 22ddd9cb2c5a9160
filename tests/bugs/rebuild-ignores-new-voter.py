"""With three copies and a move under way, `draft rebuild` never considers the move's destination, although
it alone has the latest writes.

Promise: docs/operate/operating.md: "Writes that had reached only the two lost copies are gone. ... A range in the
middle of a move has four copies, and is rebuilt too if it has lost two."
Trigger: voter B is stopped for maintenance, under a hold. Voter C is drained, so its copy moves to D. D
becomes a voter, and takes part in every write, but the move cannot end without B. A and C are then lost, and
B is started. Operators rebuild as the guide says.
Expected: every acknowledged write can be read, since each had reached D, which is up.
What happens: the range is rebuilt from B, and D gives up its copy. Every write since B stopped is gone.
CONTROL=1: B is started before the loss, and not after it.
"""

import os
import signal
import time
from pathlib import Path

from kit import Cluster, Err, isolate, until, verdict
from kit_operators import draft, fill, must, patiently, waits
from kit_tables import readable

isolate()

with Cluster(nodes=6, racks=6, ranges=1, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    keys, control = [f"account:{i}" for i in range(50)], os.environ.get("CONTROL")
    fill(c.conn(), ((key, "old") for key in keys))
    B, A, C = c.ask("locate", keys[0])["voters"]
    c.enact("hold", B, "--for", "1h")
    must(c.cli("can-stop", B, "--within", "1m"))
    c.stop([B], signal.SIGTERM)
    c.enact("drain", C)
    until(lambda: c.ask("locate", keys[0])["moving_to"], 20, "the move")
    D = c.ask("locate", keys[0])["moving_to"]
    time.sleep(3)
    fill(c.conn(), ((key, "new-balance") for key in keys))
    time.sleep(1)
    files = [
        path
        for path in Path(c.processes[D]["data_dir"]).rglob("*")
        if path.is_file() and "reserve" not in path.name
    ]
    assert sum(readable(path).count(b"new-balance") for path in files) >= 40, (
        "set-up: D lacks the writes"
    )  # Some straddle two sectors.
    if control:
        c.start(B)
        must(waits(c, 60))
    c.stop([A, C])
    if not control:
        c.start(B)
    must(waits(c, 30, "--dead", A, C))
    if isinstance(patiently(c, 3, "GET", keys[0]), Err):
        proposal, said = draft(c, "rebuild", A, C)
        print(f"B is {B}, and D is {D}.", said[said.index("RANGE") :])
        must(c.cli("submit", proposal))
    must(waits(c, 60))
    got = c.conn().pipe([("GET", key) for key in keys])
    verdict(
        got == [b"new-balance"] * 50,
        f"{50 - got.count(b'new-balance')} of 50 acknowledged writes are lost: {set(got)}",
    )
