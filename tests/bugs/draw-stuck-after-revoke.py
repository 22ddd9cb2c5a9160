"""If an approver's key is revoked while a draw is due, no new range ever draws a window again.

Promise: the log goes on with one approver out; a new range "draws a seed for a window of its own".

Trigger: a range splits. Just as its receipt is logged, a3 and a4 pause for a second, and operators' `revoke
a1` is submitted. (The pause only makes sure that the amendment falls between a1's share and the draw.) Six
more ranges split.

Expected: each new range draws its window, so that most of them move (`stray` in `audit --list`).
What happens: none does, with no alert. The other three keep a1's share, which no longer counts, and offer it
in every draw. All new ranges stay on their parents' nodes until an approver is restarted.

CONTROL=1 revokes a1 two seconds after the pause.
"""

import signal
import subprocess
import time

from kit import Cluster, isolate, now, until, verdict
from kit_log import CONTROL, alerts, holds_within, log, must, prepare, status

isolate()

with Cluster(nodes=9, racks=9, ranges=8, memory="128MiB", balance_moves_per_minute=0) as c:
    split, revoke = prepare(c, "split", "key:01"), prepare(c, "revoke", "a1")
    index, height = c.dir / "data/a2/files/log.index", status(c)["log_height"]
    until(lambda: status(c)["log_height"] > height, 20, "a quiet block")  # The next one is 5 s away.
    size = index.stat().st_size
    each = size // status(c)["log_height"]
    c.spawn([c.bin / "countersign", "submit", split, "--dir", c.dir], stdout=subprocess.DEVNULL)
    deadline = now() + 10
    while index.stat().st_size < size + 3 * each:  # The order, and two receipts.
        assert now() < deadline
    c.send(["a3", "a4"], signal.SIGSTOP)
    # So that `submit` does not wait for the two.
    ports = ", ".join(c.processes[name]["address"].split(":")[1] for name in ("a3", "a4"))
    rules = (
        "table inet new { chain out { type filter hook output priority 0\ntcp dport { %s } tcp flags syn reject with tcp reset\n}\n}\n"
        % ports
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    if not CONTROL:
        c.spawn(
            [c.bin / "countersign", "submit", revoke, "--dir", c.dir],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    time.sleep(1.5)
    subprocess.run(["nft", "delete", "table", "inet", "new"], check=True)
    c.send(["a3", "a4"], signal.SIGCONT)
    time.sleep(2)
    must(c.cli("submit", revoke))
    time.sleep(2)
    records = lambda: c.ask("audit", "--list")["records"]
    before = len(records())
    c.enact("split", *[f"key:{i * 32 + 1:02x}" for i in range(1, 7)])
    strays = lambda: sum(record["action"] == "move" for record in records()[before:])
    moved = holds_within(strays, 20)
    log("alerts:", [alert[:2] for alert in alerts(c)])
    if not moved:
        c.stop(["a2"])
        c.start("a2")
        time.sleep(5)
        log("moves after a restart of a2:", strays())
    verdict(moved, f"the six new ranges {'moved to their' if moved else 'drew no'} windows")
