"""An honest coordinator plans more balance moves than a batch may hold, is accused, and never balances.

Promise: only a process that breaks the protocol can raise an accusation; an added rack takes its share.

Trigger: a cluster of 3 nodes and 9,000 ranges, with a balance budget of 6,000 moves a minute (the most is
60,000). Operators add a fourth node.

Expected: the new node takes copies, and nobody is accused.
What happens: the coordinator signs a batch of over 4,096 moves every 2 s. Approvers refuse each, and accuse
it with `malformed` (health: critical, "revoke the key"). The new node gets no copy.

CONTROL=1 has a budget of 3,000 moves a minute.
"""

from kit import Cluster, isolate, verdict
from kit_log import CONTROL, holds_within, log, must, status

isolate()

with Cluster(
    nodes=3,
    racks=3,
    ranges=9000,
    memory="512MiB",
    dead_after="20s",
    balance_moves_per_minute=3000 if CONTROL else 6000,
) as c:
    entry, address = c.scratch / "n4.toml", "127.0.0.1:7800"
    entry.write_text(
        must(
            c.cli("enrol", "node", "n4", "--rack", "r4", "--address", address, "--key", c.dir / "keys/n4.key")
        )
    )
    argv = [
        word.replace("/n1", "/n4").replace(c.processes["n1"]["address"], address)
        for word in c.processes["n1"]["argv"]
    ]
    c.processes["n4"] = {"name": "n4", "role": "node", "argv": argv, "pid": 2**22 + 1}
    c.enact("add", entry)
    c.start("n4")
    accused = lambda: [
        (a["kind"], a["culprit"], a["count"], a["detail"]) for a in c.ask("alerts") if a["accusation"]
    ]
    moved = holds_within(lambda: status(c).get("moves_done", 0) > 100, 45)
    state = status(c)
    log("moves open", state["moves_open"], "done", state["moves_done"], "health", c.ask("health")["health"])
    verdict(moved and not accused(), f"accusations: {accused()}")
