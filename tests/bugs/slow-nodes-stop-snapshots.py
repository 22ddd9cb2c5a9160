"""A large cluster makes snapshots and backups under load, though a few of its nodes have a slow network.

Trigger: ranges whose voters are all slow, so that a slow node leads them. The script puts 400 members in the
charter, of which 12 are nodes, and gives four of those round trips of ROUND_TRIP_MS (default: 500).
Expected: each snapshot is made and holds only whole payments, and a backup is made.
Got: `SNAPSHOT CREATE` is refused, since the driver goes on without the slow nodes.
CONTROL=1 delays no link.
"""

import os
import random
import struct
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, Err, isolate, now, verdict
from kit_faults import LIBRARY

isolate()

RANGES, SLOW = 240, ["n1", "n2", "n3", "n4"]
ONE_WAY_US = 0 if os.environ.get("CONTROL") else int(os.environ.get("ROUND_TRIP_MS", "500")) * 500
ACCOUNTS = [f"{{{at:03}:{number}}}" for at in range(RANGES) for number in range(8)]
folder = tempfile.TemporaryDirectory()
board = os.open(f"{folder.name}/board", os.O_RDWR | os.O_CREAT)
os.environ.update(LD_PRELOAD=LIBRARY, COUNTERSIGN_FAULT_BOARD=f"{folder.name}/board")
with open(f"{folder.name}/keys", "w") as keys:
    keys.writelines(f"{{{at:03}\n" for at in range(1, RANGES))

with Cluster(nodes=12, racks=12, split_keys=keys.name, dead_after="60s", balance_moves_per_minute=0) as c:
    names, ended = list(c.processes), threading.Event()
    answers: list[tuple[bool, float, bool]] = []

    def enrol(number: int) -> str:
        return c.cli("enrol", "observer", f"o{number}", "--key", c.scratch / f"o{number}.key").stdout

    def delay(slot: int, pid: int, is_slow: bool) -> None:
        """Fills in a `struct slot` of the preloaded library."""
        far = 2**64 - 1 if is_slow else sum(1 << names.index(name) for name in SLOW)
        os.pwrite(board, struct.pack("7Q", pid, 0, 0, 0, 0, far, ONE_WAY_US), 512 * slot)

    def load(pays: bool) -> None:
        conn = c.conn()
        while not ended.wait(0.05):
            (one, other), start = random.sample(ACCOUNTS, 2), now()
            reply = conn("ATOMIC", "ADJUST", one, -1, "ADJUST", other, 1) if pays else conn("INCR", one + "n")
            answers.append((pays, now() - start, isinstance(reply, Err)))

    def tell(what: str) -> None:
        for pays, kind in ((False, "writes"), (True, "payments")):
            its = [it for it in answers if it[0] == pays]
            slowest = max((it[1] for it in its), default=0)
            what += f"; {sum(it[2] for it in its)} of {len(its)} {kind} failed, slowest {slowest:.1f} s"
        answers.clear()
        print(what, flush=True)

    (c.scratch / "more.toml").write_text("\n".join(ThreadPoolExecutor(4).map(enrol, range(len(names), 400))))
    c.enact("add", c.scratch / "more.toml")
    for slot, name in enumerate(names):
        delay(slot, c.processes[name]["pid"], name in SLOW)
    clients = [threading.Thread(target=load, args=(number % 2 == 0,), daemon=True) for number in range(48)]
    for client in clients:
        client.start()
    time.sleep(15)
    answers.clear()
    time.sleep(10)
    tell("before")
    conn, made = c.conn(timeout=60), []
    for _ in range(3):
        start = now()
        made.append(conn("SNAPSHOT", "CREATE"))
        took = now() - start
        time.sleep(10)
        tell(f"{made[-1]!r} after {took:.1f} s")
    argv = [c.bin / "countersign", "backup", "create", "--dir", c.dir, "--to", c.scratch / "backup"]
    start, backup = now(), c.spawn(argv, stdout=subprocess.DEVNULL)
    delay(len(names), backup.pid, False)
    tell(f"the backup exited with {backup.wait(120)} after {now() - start:.1f} s")
    ended.set()
    for client in clients:
        client.join()
    if any(isinstance(it, Err) for it in made):
        verdict(False, "a snapshot was refused")
    ONE_WAY_US = 0
    for slot, name in enumerate(names):
        delay(slot, c.processes[name]["pid"], name in SLOW)
    sums = []
    for snapshot in made:
        sums.append(sum(int(it or 0) for it in conn.pipe([("AT", snapshot, "GET", key) for key in ACCOUNTS])))
    verdict(backup.returncode == 0 and not any(sums), f"the snapshots' balances add up to {sums}")
