"""A voter that catches up across a key that the charter has dropped accuses its honest peers, and stays behind.

Promise: crashes raise no accusation, a node that returns catches up, and a range then serves beside one down voter.
Trigger: the charter lists 8,192 former keys, so rotations drop each member's oldest. Idle nodes only make that
quicker. A range splits, and n1 gets three new keys. Then n3 loses its disk, and later n2 is stopped.
Expected: n3 catches up, and the key is served.
Happens: n3 reports `forged-membership` and `forged-write`, and the key gets TRYAGAINLATER.
AWAY=1: n3 is stopped meanwhile, and keeps its disk. That set-up often meets the known wait after a change of keys.
CONTROL=1: the charter lists few former keys.
"""

import os
import signal
import time

from kit import Cluster, isolate, verdict
from kit_operators import patiently
from kit_stress_lab import add_idle_nodes, enact, new_keys

isolate()

EMPTIED = not os.environ.get("AWAY")

with Cluster(nodes=3, racks=3, ranges=2, dead_after="1h", balance_moves_per_minute=0) as c:
    idle, key, keys = add_idle_nodes(c, 3_900), c.scratch / "next.key", c.scratch / "keys.txt"
    for _ in range(0 if os.environ.get("CONTROL") else 3):
        enact(c, "rotate", "--keys", new_keys(c, idle))
    client = c.conn()
    client("ONCE", "first", "INCR", "x")
    if not EMPTIED:
        c.stop(["n3"], signal.SIGTERM)
    client("SNAPSHOT", "CREATE")  # So that the range's clock ticks.
    c.enact("split", "m")
    for number in range(8):
        client("ONCE", number, "INCR", "x")
        time.sleep(1)
    for _ in range(3):
        c.stop(["n1"], signal.SIGTERM)
        keys.write_text(f"n1 {c.run('key', 'new', key)}\n")
        enact(c, "rotate", "--keys", keys)
        key.rename(c.dir / "keys/n1.key")
        c.start("n1")
        time.sleep(2)
        assert patiently(c, 10, "SET", "x", 100) == b"OK"
    if EMPTIED:
        c.stop(["n3"])
        os.rename(c.processes["n3"]["data_dir"], c.scratch / "lost-disk")
    c.start("n3")
    time.sleep(20)
    c.stop(["n2"], signal.SIGTERM)
    found = patiently(c, 10, "GET", "x")
    accused = [(it["kind"], it["culprit"]) for it in c.ask("alerts") if it["accusation"]]
    verdict(found == b"100" and not accused, f"GET gives {found!r}; the accusations are {accused}")
