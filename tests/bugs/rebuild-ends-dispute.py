"""A rebuild ends its range's open disputes unasked: clients then get an altered value, or none.

Promise: while a row is disputed, commands that depend on it get DISPUTED, "until operators settle it".
Trigger: while one voter is down, a balance is altered in another's memory, which opens a dispute. The range
is repaired. Before operators settle it, two of the range's nodes are lost, and operators rebuild the range as
the guide says.
Expected: the key still gets DISPUTED until operators settle it, or has its right value. Or the draft refuses,
until the dispute is settled.
What happens: the new range has no disputes, and the proposal does not mention any. GET gives the altered
balance.
SURVIVOR=new: the survivor is the copy that the repair made, which has no version of the row. GET says that
the key does not exist.
CONTROL=1: operators settle the dispute before the loss.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_operators import draft, must, open_dispute, patiently, waits

isolate()

with Cluster(nodes=6, racks=6, ranges=1, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    reader = ["--key", c.dir / "keys/backup.key"]
    altered, sound, down = c.ask("locate", "balance")["voters"]
    open_dispute(c, "balance", altered, down)
    must(waits(c, 30, "--dead", down))
    must(waits(c, 60))
    print(c.cli("disputes", *reader).stdout)
    (new,) = set(c.ask("locate", "balance")["voters"]) - {altered, sound}
    if os.environ.get("CONTROL"):
        c.stop([new], signal.SIGTERM)  # So that a copy with a version leads.
        must(c.cli("submit", draft(c, "settle", "--range", 0, "--keep", sound, *reader)[0], *reader))
        c.start(new)
        time.sleep(2)
        must(waits(c, 60))

    lost = [sound, altered if os.environ.get("SURVIVOR") == "new" else new]
    c.enact("retire", down)
    c.stop(lost)
    must(waits(c, 30, "--dead", *lost))
    if "disput" in (tried := c.cli("draft", "rebuild", *lost)).stderr:
        verdict(True, tried.stderr)
    c.enact("rebuild", *lost)
    must(waits(c, 60))
    reply = patiently(c, 5, "GET", "balance")
    verdict(
        reply == b"EUR-0001000" or str(reply).startswith("DISPUTED"),
        f"EUR-0001000 was written, and GET gives {reply}; {c.cli('disputes', *reader).stdout.strip()}",
    )
