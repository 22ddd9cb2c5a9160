"""A node that is short of space "accepts only deletes", and "a purge frees its space within 10 s".

Trigger: one of three nodes has a somewhat smaller disk, so it fills first. Clients write on until they get
DISKFULL, and then delete every key with DELRANGE, which replies OK.
Expected: every node frees its space, and the cluster is whole again.
Got: the node that filled first never applies the purge. It sat out the last writes, and it fetches missed
entries or an image only while its disk has room, which only the purge could give it. It stays full for good,
through a restart too, with all the deleted data on its disk. Every range stays short of a copy, so the loss
of either other node then stops them all.
CONTROL=1 stops the writes and purges before that node is full.
"""

import os
import random
import signal
import time

from kit import Cluster, Conn, isolate, now, verdict
from kit_store import du, full_nodes, own_disk, problems, purger, retry

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB", range_bytes="64MiB") as c:
    login = purger(c)
    for name, mib in zip(["n1", "n2", "n3"], map(int, os.environ.get("DISKS", "400,520,520").split(","))):
        own_disk(c, name, mib)
    r, pool, count, refused = Conn(c.routers[0], *login), os.urandom(1 << 21), 0, 0
    while refused < 20 and not (os.environ.get("CONTROL") and count >= 8000):
        at = [random.randrange(1 << 20) for _ in range(50)]
        replies = r.pipe([("SET", "k%08x" % random.getrandbits(32), pool[i : i + 20000]) for i in at])
        count += replies.count(b"OK")
        refused = refused + 1 if b"OK" not in replies else 0
        time.sleep(0.1 if refused else 0.02)
    stored = lambda: {name: du(c.processes[name]["data_dir"] + "/store") for name in ("n1", "n2", "n3")}
    time.sleep(1)
    print(f"{count} keys written; last reply {replies[0]}; full: {full_nodes(c)}; MiB of tables: {stored()}")
    assert retry(r, "DELRANGE", "k", "l", secs=20) == b"OK"
    start, has_restarted = now(), False
    while (full_nodes(c) or max(stored().values()) > 50) and now() - start < 70:
        time.sleep(1)
        if now() - start > 40 and not has_restarted:
            for name in full_nodes(c):
                c.stop([name], signal.SIGTERM)
                c.start(name)
            has_restarted = True
    took, left, full = now() - start, stored(), full_nodes(c)
    print("DBSIZE:", r("DBSIZE"), "health:", sorted(set(problems(c))))
    c.stop(["n3"])
    print("with n3 down, a SET gets:", retry(r, "SET", "a", "1", secs=10), "and a GET:", r("GET", "a"))
    verdict(
        took < 70,
        f"{took:.0f} s after DELRANGE replied OK, the full nodes are {full}, and the MiB of tables are {left}",
    )
