"""A lost site's drain stalls on a sound destination, which is then blamed, and the range "cannot be repaired".

Promise: docs/operate/operating.md, "A site is lost": after `draft drain --site`, `wait` ends once the copies are made.
Trigger: a site is lost while one of its two nodes has a hold, so the other is declared dead, and its repairs are sent
to the held one. Operators drain the site. The cluster was restarted, and took up sites, seconds before.
Expected: the drain ends within a second or two, as it mostly does. The ranges hold one key each.
Happens: in about one run of five, a destination takes its image at once, but is not made a voter. After 28 s the
range calls it stalled. The same move then succeeds, and `status` says that the range cannot be repaired.
CONTROL=1: there is no hold.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from kit import Cluster, isolate, now, verdict
from kit_operators import fill, must, waits
from kit_operators_lab import SMALL, split_file

isolate()

tags, deadline, stuck = [f"{{t{number:02}}}" for number in range(24)], now() + 70, []
splits = split_file(tags[1:])


def attempts(number: int) -> None:
    ports: dict[str, Any] = {"port": 6400 + 10 * number, "base_port": 7000 + 100 * number}
    while now() < deadline and not stuck:
        with Cluster(nodes=6, racks=6, routers=2, split_keys=splits, **SMALL, **ports) as c:
            fill(c.conn(), ((tag, 1) for tag in tags))
            if not os.environ.get("CONTROL"):
                c.enact("hold", "n1", "--for", "10m")
            c.launcher.terminate()
            c.launcher.wait()
            c.dev("--port", ports["port"])
            c.enact("drain", "n6")
            time.sleep(3)
            c.enact("sites", "a=r1,r2,control1", "b=r3,r4,control2", "c=r5,r6,control3", "d=control4")
            must(waits(c, 60))
            c.stop(["n1", "n2", "a1"])
            fill(c.conn(), ((tag, 2) for tag in tags))
            time.sleep(5)
            c.enact("drain", "--site", "a", allow=["sites"])
            if waits(c, 20).returncode:
                stuck.append(c.ask("status")["moves_open"])


with ThreadPoolExecutor() as pool:
    list(pool.map(attempts, range(4)))
verdict(not stuck, f"moves that were still open after 20 s: {stuck}")
