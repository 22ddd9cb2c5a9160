"""A DEL across tags, sent to free space on nearly full disks, fills them for good and stops every range.

Promise: After DISKFULL, reads and plain deletes still work, and writes are taken again once space is freed.
Trigger: three disks of 96 MiB are filled until DISKFULL. The client deletes its keys, which are long, a thousand to a DEL.
There is no fault.
Expected: the keys go, if need be one by one, and writes are taken again, as in the previous release.
Happens: a DEL across tags counts as adding nothing, but logs each key three times, and stores it in a lock, a holder
and an outcome, each with a tombstone later. That takes the reserve. With no byte free, even a DEL of one key fails,
and a restart does not help.
CONTROL=1: the same keys and commands, under one tag.
"""

import os
import time

from kit import Cluster, Err, isolate, now, verdict
from kit_store import free, own_disk

isolate()

TAG = b"{old}" if os.environ.get("CONTROL") else b""

with Cluster(nodes=3, racks=3, ranges=3, memory="128MiB", dead_after="10m") as c:
    nodes = c.named(role="node")
    for name in nodes:
        own_disk(c, name, 96)
    conn, keys, refusals, deadline = c.conn(), list[bytes](), 0, now() + 40
    while refusals < 10:
        assert now() < deadline, "the disks do not fill"
        more = [TAG + b"key:%02x" % os.urandom(1)[0] + os.urandom(2500) for _ in range(20)]
        replies = conn.pipe([("SET", key, os.urandom(10000)) for key in more])
        keys += [
            key for key, reply in zip(more, replies, strict=True) if not str(reply).startswith("DISKFULL")
        ]
        if str(replies[-1]).startswith("DISKFULL"):
            refusals += 1
            time.sleep(0.3)
    print(f"{len(keys)} keys; MiB free: {[free(c, name) for name in nodes]}")

    def delete(at_once: int, seconds: float) -> bool:
        """Returns whether all keys are gone, and a write is taken."""
        deadline, reply = now() + seconds, None
        while now() < deadline and reply != b"OK":
            reply = conn("DEL", *keys[:at_once]) if keys else conn("SET", "new", 1)
            if isinstance(reply, Err):
                time.sleep(0.2)
            else:
                del keys[:at_once]
        print(f"{at_once} at once: {len(keys)} left; MiB free: {[free(c, name) for name in nodes]}; {reply}")
        return reply == b"OK"

    if delete(1000, 20) or delete(1, 30):
        verdict(True, "the deletes freed the space")
    c.stop(nodes)
    for name in nodes:
        c.start(name)
    verdict(delete(1, 25), f"after a restart of all nodes, {len(keys)} keys are left")
