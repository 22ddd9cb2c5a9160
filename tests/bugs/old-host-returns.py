"""A node is moved to a new host, and the old host comes back: acknowledged writes are lost, with no other
fault.

Promise: while at most one copy of a range fails, an old disk "never makes a majority with a
lagging copy".
Trigger: n1's host fails. Operators give n1 a new address with `draft edit`, and start it there with its key
and an empty disk, which is refilled. The old host then boots, and its service starts n1 again, with the old
disk and the old charter file. Nothing else fails.
Expected: one of the two is refused or exits, or at least no write is lost. Each counter has one client, so
each INCR must give a greater number.
What happens: peers take links from both in turn, and count both as n1. One acknowledges writes to the leader
while the other votes or leads without them. Counters go back. `key-shared` is reported, and then
`writes-dropped`.
CONTROL=1: the old host stays down.
"""

import os
import shutil
import threading
import time

from kit import Cluster, Err, isolate, now, verdict
from kit_operators import must, waits

isolate()

with Cluster(nodes=3, racks=3, ranges=24, dead_after="10m", memory="128MiB") as c:
    wrong, acknowledged, is_over = [], [0], False

    def count(key: str) -> None:
        conn, last = c.conn(), 0
        while not is_over:
            if not isinstance(reply := conn("INCR", key), Err):
                wrong.extend([f"INCR {key} gave {last}, and then {reply}"] * (reply <= last))
                last = reply
                acknowledged[0] += 1
            time.sleep(0.005)

    clients = [threading.Thread(target=count, args=(f"key:{i:02x}",), daemon=True) for i in range(5, 256, 11)]
    [client.start() for client in clients]
    time.sleep(2)
    c.stop(["n1"])
    old = c.processes["n1"]["argv"]
    moved = [
        word.replace("/data/n1", "/data/n1b").replace("/run/n1", "/run/n1b").replace("/n1.log", "/n1b.log")
        for word in old
    ]
    moved[moved.index("--listen") + 1] = "127.0.0.1:7100"
    c.processes["n1b"] = dict(c.processes["n1"], name="n1b", argv=moved)
    old[old.index("--charter") + 1] = shutil.copy(c.dir / "charter", c.scratch / "old-charter")
    c.enact("edit", "n1", "--address", "127.0.0.1:7100")
    c.start("n1b")
    time.sleep(2)
    must(waits(c, 60))

    start = now()
    if not os.environ.get("CONTROL"):
        c.start("n1")
    while not wrong and now() - start < 130:
        time.sleep(0.5)
    took, is_over = now() - start, True
    [client.join(10) for client in clients]
    print("alerts:", sorted({alert["kind"] for alert in c.ask("alerts")}))
    verdict(
        not wrong,
        f"{len(wrong)} counters went back, among {acknowledged[0]} writes in {took:.0f} s: {wrong[:3]}",
    )
