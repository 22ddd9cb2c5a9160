"""A rebuild runs a payment whose client was told BELOWFLOOR.

Promise: docs/use/commands.md: an attempt that got BELOWFLOOR wrote nothing, and its ONCE id repeats that refusal.
Trigger: the leader is cut off with a payment in its log. The two other voters take another payment first, and decline
this one. They are then lost, and operators rebuild from the old leader.
Expected: the payment stays declined.
Happens: the survivor applies its whole log, so the declined payment is made.
CONTROL=1: the old leader catches up before the loss.
"""

import os
import signal
import subprocess
import time

from kit import Cluster, enc, isolate, verdict
from kit_operators import fill, must, patiently, waits
from kit_operators_lab import SMALL, rebuild

isolate()

with Cluster(nodes=6, racks=6, ranges=1, routers=2, **SMALL) as c:
    located = c.ask("locate", "{a}")
    leader = located["leader"]
    lost = [node for node in located["voters"] if node != leader]
    c.enact("hold", leader, "--for", "10m")
    c.prepare_cuts([leader])
    must(waits(c, 30))
    client = c.conn()
    for _ in range(30):  # Until it leads again.
        fill(client, [("{a}balance", 100)])
        time.sleep(0.5)
    assert next(node for node in c.ask("status")["nodes"] if node["name"] == leader)["leaders"] == 1

    rule = f"meta skgid {c.processes[leader]['gid']} drop"
    table = f"table inet cuts {{ chain out {{ type filter hook output priority 0\n{rule}\n}}\n}}\n"
    fill(client, [("{a}balance", 100)])
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    client.socket.sendall(
        enc("ONCE", "p1", "ATOMIC", "ADJUST", "{a}balance", -80, "MIN", 0, "SET", "{a}p1", 1)
    )
    time.sleep(0.15)
    c.send(["router1", leader], signal.SIGSTOP)
    assert patiently(c, 3, "ONCE", "p2", "ADJUST", "{a}balance", -50, router=1) == 50
    c.send(["router1"], signal.SIGCONT)
    assert str(reply := client.read()).startswith("BELOWFLOOR"), reply

    def restart_leader() -> None:
        c.stop([leader])
        c.cut()
        c.start(leader)

    if os.environ.get("CONTROL"):
        restart_leader()
        time.sleep(2)
        must(waits(c, 30))
    c.stop(lost)
    restart_leader()
    rebuild(c, lost)
    must(waits(c, 40))
    balance, record = patiently(c, 10, "MGET", "{a}balance", "{a}p1")
    verdict(
        not record,
        f"the payment got {reply[:10]}; its record is now {record}, and the balance {balance}",
    )
