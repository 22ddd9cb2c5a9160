"""Promises crashes, pauses and partitions alone raise no accusation and a range splits past `range_bytes`.

Trigger: a job purges accounts one by one with DELRANGE, some 150 a second. Meanwhile the range's leader is
restarted with SIGTERM, up to four times, 12 s apart. Then the range grows to 2.4 times `range_bytes`.
Expected: no alert against the node, and the range splits within seconds.
Got: the node is named in a `flood` alert, whose advice is to replace its key, and approvers drop its wish to
split. A node paces its records of purges with an allowance that is full again at each start, while the
approvers' account of it is not.
CONTROL=1 leaves out the restarts.
"""

import os
import signal
import threading
import time

from kit import Cluster, Conn, isolate, now, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, dead_after="600s", range_bytes="16MiB") as c:
    password = c.cli(
        "user", "--users", c.dir / "users.toml", "add", "purger", "--delete-spans"
    ).stdout.strip()
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    leader, running = c.ask("locate", "a")["leader"], True

    def purge() -> None:
        conn, n = Conn(c.routers[0], "purger", password), 0
        while running:
            n += 1
            conn("DELRANGE", f"{{account:{n:020}}}", f"{{account:{n:020}}}~")
            time.sleep(0.003)

    purger = threading.Thread(target=purge, daemon=True)
    purger.start()
    accused = lambda: "flood" in c.cli("alerts").stdout
    time.sleep(12)
    for _ in range(4):
        if accused():
            break
        if not os.environ.get("CONTROL"):
            c.stop([leader], signal.SIGTERM)
            c.start(leader)
        time.sleep(12)
    r = c.conn()
    for n in range(400):
        r("SET", f"z{n:04}", os.urandom(100_000))
    start = now()
    while (ranges := c.ask("status")["ranges"]) == 1 and now() - start < 60:
        time.sleep(0.5)
    running = False
    purger.join()
    verdict(
        not accused() and ranges > 1,
        f"flood alert against {leader}: {accused()}; {ranges} range(s) {now() - start:.0f} s after the range outgrew its size",
    )
