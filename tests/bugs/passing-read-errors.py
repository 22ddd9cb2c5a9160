"""Read errors that pass within two seconds make nodes throw their sound tables away.

Promise: after any outage, a range serves again with every write and no operator once its machines are back.
Trigger: for 2 s (FOR), reads of tables give EIO on the nodes (NODES), as when storage that they share drops out. No
byte is harmed. A node that exits is restarted 5 s later, as by deploy/systemd/countersign-node@.service.
Expected: every key is served again, as it is by the last release.
Got: each node reads its tables again at once, in the same process, and gives them all up.
CONTROL=1 kills the nodes instead.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from kit import Cluster, Err, isolate, now, verdict
from kit_faults import faulty_disk
from kit_store import problems, retry

isolate()
KEYS = 5000
with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    switch, nodes = c.scratch / "switch", c.named(role="node")
    r, values = c.conn(), [os.urandom(1000) for _ in range(KEYS)]
    for first in range(0, KEYS, 100):
        words = [word for n in range(first, first + 100) for word in (f"{{{first}}}{n}", values[n])]
        assert retry(r, "MSET", *words) == b"OK"
    hit = os.environ.get("NODES", "n1,n2,n3").split(",")
    faulty = faulty_disk("pread", "fails", ".table", during=switch, cold=True)
    c.stop(nodes, signal.SIGTERM)
    for name in nodes:
        c.start(name, env=faulty if name in hit else None)
    assert retry(r, "GET", "{0}0") == values[0]
    time.sleep(3)
    if os.environ.get("CONTROL"):
        c.stop(hit)
    else:
        switch.touch()
        with contextlib.closing(c.conn(timeout=0.3)) as other, contextlib.suppress(TimeoutError):
            other.pipe([("GET", f"{{{n}}}{n}") for n in range(100, KEYS, 100)])
        time.sleep(float(os.environ.get("FOR", 2)))
        switch.unlink()
    time.sleep(5)
    exited = [name for name in nodes if not c.runs(name)]
    for name in exited:
        c.start(name)
    start, reply = now(), retry(r, "GET", "{2500}2500", secs=45)
    aside = {name: len(list(Path(c.processes[name]["data_dir"]).glob("damaged/*"))) for name in nodes}
    print("exited:", exited, "files in damaged/:", aside, "health:", sorted(set(problems(c))))
    is_served = not isinstance(reply, Err) and values == [
        retry(r, "GET", f"{{{n // 100 * 100}}}{n}") for n in range(KEYS)
    ]
    verdict(is_served, f"{now() - start:.0f} s later a GET gives {str(reply)[:80]}")
