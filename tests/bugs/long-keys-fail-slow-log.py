"""A slow log holds up only the writes that wait for it, and one command cannot use up everyone's time.

Trigger: the log is a pipe that is read steadily at 1 MB a second.
One client sends an MSET of 256 binary keys of 4,000 bytes, and pauses.
Got: it counts as short, and puts the log over 2 s behind, so that others' SETs get NOLOG. CONTROL=1 has 257 keys.
"""

import collections
import os
import threading
import time

from kit import Cluster, Conn, isolate, now, until, verdict
from kit_slow_log import restart_on_slow_log

isolate()
KEYS = int(os.environ.get("KEYS", "257" if os.environ.get("CONTROL") else "256"))
PAD = int(os.environ.get("PAD", "4000"))
LOADERS = int(os.environ.get("LOADERS", "1"))
BYTE = bytes.fromhex(os.environ.get("BYTE", "ff"))

with Cluster(nodes=3, racks=3, ranges=2) as c:
    restart_on_slow_log(c)
    conns = [c.conn() for _ in range(LOADERS + 4)]
    until(lambda: conns[0]("SET", "k", 1) == b"OK", 20, "the ranges serve")
    loads, small = collections.Counter[str](), collections.Counter[str]()
    end = now() + 15

    def load(number: int, conn: Conn) -> None:
        words = [word for key in range(KEYS) for word in (b"{t%d}%d" % (number, key) + BYTE * PAD, 1)]
        while now() < end:
            if number < LOADERS:
                loads[str(conn("MSET", *words)).split()[0]] += 1
                time.sleep(1)
            else:
                small[str(conn("SET", f"k{number}", 1)).split()[0]] += 1
                time.sleep(0.2)

    threads = [threading.Thread(target=load, args=pair) for pair in enumerate(conns)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    verdict(set(small) == {"b'OK'"}, f"the MSETs got {dict(loads)}, and others' SETs {dict(small)}")
