"""A node with a new key and a node with a new host stop their ranges, and `draft vouch` does not end that.

Promise: an empty disk is refilled unaided, and one `draft vouch` ends the wait.
Trigger: n3 is stopped to rotate its key, and n1 and n2 take writes. n2 loses its disk, and gets a new one and a
new key. n2 and n3 start. n1 runs throughout and has every write. Operators sign `draft vouch` when `status` asks.
Expected: the keys are served, at the latest after the vouch.
Happens: n3 counts the empty n2 as lacking the writes, and does without n1. After the vouch the ranges still give
TRYAGAIN, and a further vouch is refused since no range waits for it.
CONTROL=1: n3 keeps its key.
"""

import os
import shutil
import signal
import time

from kit import Cluster, Err, isolate, now, verdict
from kit_operators import fill, must

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:

    def rotate(name: str) -> None:
        argv = c.processes[name]["argv"]
        path = argv[argv.index("--key") + 1]
        c.enact("rotate", name, "--to", must(c.cli("key", "new", f"{path}.next")).strip())
        os.rename(f"{path}.next", path)

    def read(seconds: float) -> object:
        start = now()
        while isinstance(reply := c.conn()("GET", "k"), Err) and now() - start < seconds:
            time.sleep(0.2)
        print(f"after {now() - start:.0f} s:", reply)
        return reply

    fill(c.conn(), [("k", "old")])
    time.sleep(2)
    c.stop(["n3"], signal.SIGTERM)
    time.sleep(0.5)
    fill(c.conn(), [("k", "new")])
    if not os.environ.get("CONTROL"):
        rotate("n3")
    time.sleep(1.5)
    c.stop(["n2"])
    shutil.rmtree(c.processes["n2"]["data_dir"])
    shutil.rmtree(c.dir / "run/n2", ignore_errors=True)
    rotate("n2")
    c.start("n2")
    c.start("n3")
    reply = read(6)
    for seconds in (12, 12, 60):
        if isinstance(reply, Err):
            try:
                c.enact("vouch")
                print("vouched")
            except RuntimeError as error:
                print(str(error).strip())
            reply = read(seconds)
    if isinstance(reply, Err):
        print(c.cli("alerts").stdout.split("\n\n")[0])
        c.stop(["n3"], signal.SIGTERM)
        c.start("n3")
        print("n3 is restarted")
        read(8)
        print(*[line for line in c.cli("status").stdout.splitlines() if "WAIT" in line], sep="\n")
    verdict(reply == b"new", f"the key reads {reply!r}")
