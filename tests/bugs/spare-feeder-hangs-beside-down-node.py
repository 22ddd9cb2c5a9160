"""While one node is down, the spare of a second share hangs on a beat that is long archived, and never takes over.

Promise: "For a spare, run a second feeder for the same share" (docs/operate/feed.md). The feed waits only while a share
has no feeder, and one node that is down does not stop it.
Trigger: one of three nodes is down. The spare is farther from the S3 store than the main feeder of its share, so it
asks the nodes for some beat just after that was archived. Later the main feeder is stopped.
Expected: the spare carries the share on.
Happens: the feed stands still until the node returns. The two live nodes have dropped that beat's records, so the spare
awaits the silent node for as long as it is a member. It never looks at the archive meanwhile.
CONTROL=1: no node is down.
"""

import os
import time

import kit_feed_lab as lab
from kit import Cluster, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=4) as c:
    client, place = c.conn(), lab.s3(c, 7200)
    near, far = lab.link(7201, 7200), lab.link(7202, 7200, delay_s=0.1)
    lab.enrol(c, "first", "second", "spare")
    lab.run(c, "first", "--share", "1/2", *lab.listen(c, 7100), *near, to=place)
    second = lab.run(c, "second", "--share", "2/2", *near, to=place)
    lab.run(c, "spare", "--share", "2/2", *far, to=place)
    follower = lab.Follower(c, 7100)
    if not os.environ.get("CONTROL"):
        c.stop(["n3"])

    deadline = now() + 50
    while now() < deadline and "waits for the nodes" not in lab.log(c, "spare"):
        client("INCR", "counter")
        time.sleep(0.1)
    assert client("SET", "before", 1) == b"OK"
    until(lambda: follower.has("before"), 30, "the feed runs")

    second.terminate()
    second.wait()
    assert client("SET", "after", 1) == b"OK"
    start = now()
    while not follower.has("after") and now() - start < 65:
        time.sleep(0.5)
    print(*[line for line in lab.log(c, "spare").splitlines() if "reason" in line][-1:])
    has_come = follower.has("after")
    verdict(
        has_come, f"after {now() - start:.0f} s the next write is {'' if has_come else 'not '}in the feed"
    )
