"""With every machine back, ranges wait for `draft vouch`, since the voters treat a running one as silent.

Promise: after any outage a range serves again with no operator once its machines are back.
Trigger: under load n2 and n3 lose power, and n1 a moment later, so n1 alone holds its last writes. n2 and n3
come back. A router's key is rotated. n1 comes back 12 s later.
With UPGRADE=1: no key changes and no power is lost. The nodes of 0.3.0 are killed in that order, and all start
with this release.
Expected: every key is served once all three run.
Happens: n2 and n3 cannot check n1's last entries, so they do without n1, which needs a proof that they lack.
n1's ranges give TRYAGAIN for good. `health` says to bring back the silent node, while `status` shows all live.
CONTROL=1: no key is rotated. With UPGRADE=1, the load ends before the kills.
"""

import contextlib
import os
import shutil
import signal
import threading
import time

from kit import BIN, OLD, Cluster, Err, isolate, now, verdict
from kit_operators import must

isolate()
UPGRADE, CONTROL = bool(os.environ.get("UPGRADE")), bool(os.environ.get("CONTROL"))
KEYS = [f"k{number:02}" for number in range(12)]
SPLITS = f"/tmp/splits{os.getpid()}"
with open(SPLITS, "w") as file:
    file.write("".join(f"{key}\n" for key in KEYS[1:]))

with Cluster(OLD if UPGRADE else BIN, nodes=3, racks=3, routers=2, split_keys=SPLITS, dead_after="10m") as c:
    os.remove(SPLITS)
    done = threading.Event()

    def load(key: str) -> None:
        with contextlib.suppress(OSError):
            conn = c.conn(1)
            while not done.is_set():
                conn("INCR", key)

    def start(name: str) -> None:
        lacks = c.processes[name]["role"] == "node" and "--run-dir" not in c.processes[name]["argv"]
        c.start(name, *(["--run-dir", c.dir / "run" / name] if lacks else []))

    def stopped(seconds: float) -> list[str]:
        end, left = now() + seconds, KEYS
        while left and now() < end:
            time.sleep(0.5)
            with contextlib.suppress(OSError):
                replies = c.conn().pipe([("GET", key) for key in KEYS])
                left = [key for key, reply in zip(KEYS, replies) if isinstance(reply, Err)]
        return left

    for key in KEYS:
        threading.Thread(target=load, args=(key,), daemon=True).start()
    time.sleep(3)
    if UPGRADE and CONTROL:
        done.set()
        time.sleep(1)
    c.send(["n2", "n3"], signal.SIGKILL)
    time.sleep(0.05)
    c.stop(["n1"])
    done.set()
    if UPGRADE:
        c.stop([name for name in c.processes if c.runs(name)], signal.SIGTERM)
        c.bin = BIN
        for name in c.processes:
            start(name)
    else:
        c.stop(["router2"])
        shutil.rmtree(c.dir / "run")
        start("n2")
        start("n3")
        if not CONTROL:
            argv = c.processes["router2"]["argv"]
            path = argv[argv.index("--key") + 1]
            c.enact("rotate", "router2", "--to", must(c.cli("key", "new", f"{path}.next")).strip())
            os.rename(f"{path}.next", path)
        start("router2")
        time.sleep(12)
        start("n1")
    left = stopped(40)
    if left:
        print(
            *[line for line in c.cli("status").stdout.splitlines() if "live" in line or "WAIT" in line],
            sep="\n",
        )
    verdict(not left, f"{len(left)} of {len(KEYS)} ranges give errors with every process running")
