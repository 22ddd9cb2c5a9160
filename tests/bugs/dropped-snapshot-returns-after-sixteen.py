"""A snapshot that was dropped can be read again.

Promise: once a snapshot has ended it gives NOSNAPSHOT.
Trigger: as SNAPSHOT CREATE ends, the network holds up what its router sends to the range's followers. Another router
drops the snapshot, and a read of it gets NOSNAPSHOT. The leader is then stopped cleanly.
Expected: reads of it still get NOSNAPSHOT, and SNAPSHOT LIST is empty.
Happens: it is listed and readable again, with its old data. The new leader has missed the router's `Forget`, so it opens
the snapshot anew, for 20 s. A drop leaves no trace, and tells the nodes nothing.
Here 17 more snapshots come and go first, which pushes it off the copies' list of those lately opened.
CONTROL=1: only one does.
"""

import os
import signal
import time

from kit import Cluster, Err, enc, isolate, verdict
from kit_time_lab import Links

isolate()

with Cluster(nodes=3, racks=3, ranges=1, routers=2, dead_after="10m") as c:
    links, first, second = Links(c, ["router1"]), c.conn(0), c.conn(1)
    assert first("SET", "alice", 1) == b"OK" and first("GET", "alice") == b"1"
    time.sleep(2)
    leader = c.ask("locate", "alice")["leader"]
    # This only makes the hold easy to time. Each of the four rounds takes 120 ms, and the resume leaves at 240.
    links.delay("router1", leader, 0.06)
    first.socket.sendall(enc("SNAPSHOT", "CREATE"))
    time.sleep(0.37)
    for follower in set(c.named(role="node")) - {leader}:
        links.hold("router1", follower, 10)
    token = first.read()
    assert not isinstance(token, Err) and second("SNAPSHOT", "DROP", token) == b"OK", token
    assert second("AT", token, "GET", "alice").startswith("NOSNAPSHOT")

    for _ in range(1 if os.environ.get("CONTROL") else 17):
        assert second("SNAPSHOT", "DROP", second("SNAPSHOT", "CREATE")) == b"OK"
    c.stop([leader], signal.SIGTERM)
    time.sleep(1)
    reply, listed = second("AT", token, "GET", "alice"), second("SNAPSHOT", "LIST")
    verdict(
        isinstance(reply, Err) and listed == [],
        f"after the drop, a read gives {reply!r}, and the list is {listed}",
    )
