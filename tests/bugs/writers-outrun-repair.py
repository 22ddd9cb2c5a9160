"""A move ends however busy the range is.

Trigger: a drain whose destination gets about 1% of a core (it is paused and resumed in turns), under
pipelined INCRs.
Expected: the leader slows the writers until the new copy has caught up. CONTROL=1 has no writers, and takes
seconds.
"""

import os
import sys
import threading
import time

from kit import Cluster, enc, isolate, now, verdict

isolate()

with Cluster(
    nodes=4, racks=4, ranges=1, dead_after="30s", range_ops_per_s=100000000, balance_moves_per_minute=0
) as c:
    voters, loading = lambda: c.ask("locate", "a")["voters"], not os.environ.get("CONTROL")
    c.conn().pipe([("SET", f"k{i}", os.urandom(1000)) for i in range(3000)])
    leaving, [spare] = voters()[0], set(c.named(role="node")) - set(voters())

    def load(number: int) -> None:
        conn, batch = c.conn(), b"".join(enc("INCR", f"c{number}:{i}") for i in range(2000))
        while loading:
            conn.socket.sendall(batch)
            [conn.input.readline() for _ in range(2000)]

    threads = [threading.Thread(target=load, args=(number,), daemon=True) for number in range(2)]
    [thread.start() for thread in threads]
    pid = c.processes[spare]["pid"]
    c.spawn(
        [
            sys.executable,
            "-c",
            f"import os, time\nwhile 1: os.kill({pid}, 19); time.sleep(.2); os.kill({pid}, 18); time.sleep(.002)",
        ]
    )
    c.enact("drain", leaving)
    start = now()
    while leaving in voters() and now() - start < 100:
        time.sleep(1)
    has_moved, loading = leaving not in voters(), False
    [thread.join() for thread in threads]
    verdict(
        has_moved,
        f"after {now() - start:.0f} s the move has {'ended' if has_moved else 'not ended'}; alerts {sorted({a['kind'] for a in c.ask('alerts')})}",
    )
