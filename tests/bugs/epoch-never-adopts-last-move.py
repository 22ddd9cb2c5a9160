"""After an epoch, the map never adopts a move that ended while the log stood still, if one of the range's
voters is lost. The range is never repaired.

Promise: "the map then catches up with every split, merge and move".
Trigger: a range splits on blocks that an epoch discards. The child's first move ends after the log has
stopped, so its source never hears that it has left. One voter that stayed is lost. The range still has two of
its three copies, and the source runs too.
Expected: the map adopts the range, and it is repaired.
What happens: `wait` never ends, and the map keeps the old voters. A race: it shows in about one run of four.
CONTROL=1: the voter is lost only after the map has caught up.
"""

import contextlib
import json
import os
import signal
import time
from pathlib import Path

from kit import Cluster, isolate, until, verdict
from kit_operators import draft, enrol, fill, must, patiently, waits

isolate()

CONTROL = os.environ.get("CONTROL")


class NoMoveError(Exception):
    """The child drew a window that holds its voters already, or the paused nodes were found silent first."""


def attempt(c: Cluster) -> None:
    fill(c.conn(), [("account", 100), ("balance", 100)])
    old = c.ask("locate", "balance")["voters"]
    others = [name for name in c.named(role="node") if name not in old]
    c.enact("acknowledge")
    c.stop(["a3", "a4"])
    proposal, _ = draft(
        c,
        "epoch",
        "--retire",
        "a3",
        "a4",
        "--add",
        *(enrol(c, "approver", f"a{i}", f"control{i}", 7100 + i) for i in (5, 6)),
    )
    c.start("a3")
    time.sleep(2)
    said = lambda version: [
        json.loads(line)
        for name in old
        for line in Path(c.processes[name]["log"]).read_text().splitlines()
        if f'"range":1,"version":{version},' in line
    ]
    split, _ = draft(c, "split", "b")
    c.send(others, signal.SIGSTOP)
    must(c.cli("submit", split))
    try:
        until(lambda: said(2), 10, "the first step of the child's move")
    except TimeoutError:
        if c.ask("status")["moves_open"]:
            raise
        raise NoMoveError from None
    c.stop(["a3"])
    c.send(others, signal.SIGCONT)
    until(lambda: said(4), 10, "the move's end")
    lost = next(name for name in old if f"{name}:" in said(4)[0]["voters"])
    time.sleep(1)
    (source,) = [name for name in old if f"{name}:" not in said(4)[0]["voters"]]
    print(
        "source",
        source,
        "lost",
        lost,
        "copies that applied the last step:",
        len(said(4)),
        said(4)[0]["voters"],
        "leader",
        c.ask("locate", "balance")["leader"],
    )
    if not CONTROL:
        c.stop([lost])
    if c.cli("submit", proposal).returncode:
        must(c.cli("submit", proposal, "--allow", "discard"))
    c.start("a5")
    c.start("a6")
    if CONTROL:
        time.sleep(6)
        must(waits(c, 30))
        c.stop([lost])
    must(waits(c, 30, "--dead", lost))
    done = waits(c, 30)
    verdict(
        done.returncode == 0,
        f"{done.stderr.splitlines()[-1:]}; the map: {c.ask('locate', 'balance')}; GET gives {patiently(c, 1, 'GET', 'balance')}",
    )


for _ in range(5):
    with (
        contextlib.suppress(NoMoveError),
        Cluster(nodes=9, racks=9, ranges=1, dead_after="8s", memory="128MiB") as cluster,
    ):
        attempt(cluster)
raise TimeoutError("set-up: no move was ordered in five clusters")
