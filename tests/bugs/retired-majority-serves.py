"""After a rebuild, two retired nodes that wake up give a router an
old value, and acknowledge a write that is lost.

Promise: a retired key opens nothing.
Trigger: two nodes and a router are frozen, as by a paused host. Operators rebuild. The nodes wake, and for 4
s every approver refuses their keys. Then the router wakes, with a client's commands waiting. No link is cut.
Expected: the new value or an error, and no acknowledgment of a write that is lost.
What happens: the two still serve as the old range's majority, and the router asks them before it has heard of
the new charter.
CONTROL=1: the two nodes are killed, and start again with their old charter file.
"""

import os
import shutil
import signal
import time

from kit import Cluster, enc, isolate, verdict
from kit_operators import fill, must, patiently, waits

isolate()

with Cluster(
    nodes=5, racks=5, ranges=1, routers=2, dead_after="3s", balance_moves_per_minute=0, memory="128MiB"
) as c:
    late, is_control = c.conn(1), os.environ.get("CONTROL")
    fill(late, [("balance", "old")])
    time.sleep(2)
    where = c.ask("locate", "balance")
    lost = [where["leader"], next(name for name in where["voters"] if name != where["leader"])]
    old_charter = shutil.copy(c.dir / "charter", c.scratch / "old-charter")
    c.send(["router2"], signal.SIGSTOP)
    c.stop(lost) if is_control else c.send(lost, signal.SIGSTOP)
    must(waits(c, 30, "--dead", *lost))
    c.enact("rebuild", *lost)
    must(waits(c, 60))
    fill(c.conn(0), [("balance", "new")])
    for name in lost:
        argv = c.processes[name]["argv"]
        argv[argv.index("--charter") + 1] = old_charter
        c.start(name) if is_control else c.send([name], signal.SIGCONT)
    time.sleep(4)
    late.socket.sendall(enc("GET", "balance") + enc("SET", "record", "paid"))
    c.send(["router2"], signal.SIGCONT)
    read, wrote = late.read(), late.read()
    time.sleep(2)
    record = patiently(c, 5, "GET", "record")
    verdict(
        read != b"old" and (wrote != b"OK" or record == b"paid"),
        f"GET gave {read} after 'new' was saved; SET gave {wrote}, and the key then reads {record}",
    )
