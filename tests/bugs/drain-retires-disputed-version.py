"""A drain and a retirement take away the only right version of a disputed row, with no warning, if its node
had been repaired around.

Promise: docs/trust/second-opinions.md ("no drain takes a version away"; "A disputed version
is lost with its node's disk").
Trigger: the node with the right version is stopped for longer than dead_after, and returns. It is then
drained and retired.
Expected: the drain waits, or `draft retire` stops or warns.
What happens: `wait` ends at once, the proposal names no dispute, and `disputes` then shows only the altered
value, and no unheard node.
CONTROL=1: the node is never stopped.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_operators import must, open_dispute, waits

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
    shown = lambda: c.cli("disputes", *reader).stdout
    altered, sound, down = c.ask("locate", "balance")["voters"]
    open_dispute(c, "balance", altered, down)
    must(waits(c, 30, "--dead", down))
    must(waits(c, 60))
    if not CONTROL:
        c.stop([sound], signal.SIGTERM)
        must(waits(c, 30, "--dead", sound))
        waits(c, 30)
        c.start(sound)
        time.sleep(6)
    print(shown(), c.ask("locate", "balance")["voters"])
    assert "EUR-0001000" in shown()
    c.enact("drain", sound)
    if waits(c, 15).returncode == 0:
        tried = c.cli("draft", "retire", sound, "--out", c.scratch / "tried")
        print(tried.stdout, tried.stderr)
        if tried.returncode == 0 and "disput" not in tried.stdout + tried.stderr:
            c.enact("retire", sound)
            time.sleep(3)
    print(shown())
    verdict(
        "EUR-0001000" in shown(),
        "the acknowledged value is "
        + ("still" if "EUR-0001000" in shown() else "no longer")
        + " among the versions",
    )
