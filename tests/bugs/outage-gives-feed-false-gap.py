"""After an outage of over 10 s the feed declares a gap at once, for records that every node is about to have again.

Promise: nodes keep records until they are archived, and only dropped records, rebuilds and vouching make a gap
(docs/operate/feed.md). After an outage all is well once the machines return with their disks.
Trigger: all nodes crash while a beat is being gathered, and return 12 s later with their disks. They answer the feeder
before their ranges have recovered. The script makes that sure by letting them reach each other only 5 s after they start.
Expected: the feed has every write, with no gap.
Happens: it lacks each range's last writes for good, and has a gap, which no restore or standby passes. A restarted copy
applies its last entries only once it hears that they were committed. The feeder's 10 s of patience for just that were used
up while the nodes were down.
CONTROL=1: the feeder asks for that beat only once the nodes have started again.
"""

import os
import signal
import time
from itertools import combinations

import kit_feed_lab as lab
from kit import Cluster, isolate, until, verdict

isolate()

CONTROL = os.environ.get("CONTROL")
with Cluster(nodes=3, racks=3, ranges=64, dead_after="10m") as c:
    nodes = c.named(role="node")
    c.prepare_cuts(nodes)
    lab.enrol(c, "first", "second")
    lab.run(c, "first", "--share", "1/2", *lab.listen(c, 7100))
    second = lab.run(c, "second", "--share", "2/2")
    client, follower = c.conn(), lab.Follower(c, 7100)

    # So that the crash comes between a beat's cut and its gathering.
    second.send_signal(signal.SIGSTOP)
    keys = [f"key:{number << 24:08x}" for number in range(256)]
    assert set(client.pipe([("SET", key, 1) for key in keys])) == {b"OK"}
    time.sleep(1.5)
    c.stop(nodes)
    if not CONTROL:
        second.send_signal(signal.SIGCONT)
    time.sleep(12)

    c.cut(*combinations(nodes, 2))
    for name in nodes:
        c.start(name, group=c.processes[name]["gid"])
    second.send_signal(signal.SIGCONT)
    time.sleep(5)
    c.cut()

    until(lambda: client("SET", "after", 1) == b"OK", 60, "the cluster serves")
    until(lambda: client("EXISTS", *keys) == len(keys), 60, "the cluster has every write")
    until(lambda: follower.has("after"), 60, "the feed goes on")
    missing = sum(key.encode() not in follower.keys for key in keys)
    verdict(
        not missing and not follower.gone, f"the feed lacks {missing} of {len(keys)} writes; {follower.gone}"
    )
