"""After the nodes crash, a feeder accepts a stale mirror, and consumers get payments twice with no error.

Promise: Each write appears once. A feeder refuses a place that lacks records which nodes have handed over, such as a
stale mirror.
Trigger: an outage stops the nodes and destroys the feeder's host with the archive. The nodes return whole. A spare is
started on a mirror that is some seconds old.
Happens: nodes save what they have handed over only with a checkpoint, so they have forgotten it, and their replay files
those records again. The spare is not refused, and archives them under new ids, beyond the one that a consumer has saved.
CONTROL=1: the nodes do not crash. The spare is refused, and after --give-up-through the consumer gets FEEDGONE.
"""

import os
import re
import shutil
import time
from collections import Counter

from kit import Cluster, isolate, until, verdict
from kit_feed_lab import Follower, enrol, listen, log, run

isolate()

with Cluster(nodes=3, racks=3, ranges=4) as c:
    enrol(c, "real", "spare")
    mirror, client, real = c.scratch / "mirror", c.conn(), run(c, "real", *listen(c, 6600))
    consumer = Follower(c, 6600)
    assert client("SET", "first", 1) == b"OK"
    until(lambda: consumer.has("first"), 30, "the first write")
    time.sleep(1.5)
    shutil.copytree(c.scratch / "archive", mirror)
    for number in range(50):
        assert (
            client("ONCE", f"p-{number}", "ATOMIC", "ADD", "{a}:balance", -1, "ADD", "{b}:balance", 1) == []
        )
        time.sleep(0.1)
    assert client("SET", "paid", 1) == b"OK"
    until(lambda: consumer.has("paid"), 30, "the payments")
    time.sleep(2)

    real.kill()
    if not os.environ.get("CONTROL"):
        c.stop(c.named(role="node"))
        for name in c.named(role="node"):
            c.start(name)
    until(lambda: client("SET", "last", 1) == b"OK", 30, "a write")
    spare, consumer.address = run(c, "spare", *listen(c, 6601), to=mirror), "127.0.0.1:6601"
    asked = lambda: re.findall(r"--give-up-through (\d+)", log(c, "spare"))
    until(lambda: asked() or consumer.has("last"), 40, "the spare")
    if refused := asked():
        spare.kill()
        spare.wait()
        run(c, "spare", *listen(c, 6601), "--give-up-through", refused[-1], to=mirror)
        until(lambda: consumer.has("last") or consumer.gone, 40, "the spare")
    seen = Counter(fields[b"once"] for _, fields in consumer.records if b"once" in fields)
    twice = sum(count > 1 for count in seen.values())
    verdict(
        not twice,
        f"{twice} of {len(seen)} payments came twice; the spare was refused: {bool(refused)}; FEEDGONE: {consumer.gone}",
    )
