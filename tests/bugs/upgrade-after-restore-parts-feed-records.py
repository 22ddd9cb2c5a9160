"""After an upgrade, sound copies have different feed records for a restore that the earlier release ran.

Promise: the feed has every write once, also beside one down node, and an upgrade raises no accusation.
Trigger: on the earlier release (COUNTERSIGN_FORMAT_6) some keys are restored while the feeder is away. Two nodes
write a checkpoint, and the third, which has more memory, does not. All are upgraded. Then one of the two is stopped.
Expected: the feed goes on.
Happens: the third node replays the restore's steps and adds `Restoring` records, which the other copies lack.
ALL_UP=1: no node is stopped. CONTROL=1: there is no restore.
"""

import os
import signal
import time
from pathlib import Path

from kit import BIN, Cluster, Conn, isolate, verdict
from kit_feed import archive_all, feed_address
from kit_store_lab import stop_all

isolate()

OLD = Path(os.environ["COUNTERSIGN_FORMAT_6"])

with Cluster(OLD, nodes=3, racks=3, ranges=2, feeders=1, memory="128MiB", dead_after="10m") as c:
    argv = c.processes["n1"]["argv"]
    argv[argv.index("--memory") + 1] = "2GiB"
    c.stop(["n1"], signal.SIGTERM)
    c.start("n1")
    client = c.conn()
    archive_all(c)
    digest = c.ask("backup", "create", "--to", c.scratch / "monday")["digest"]
    c.stop(["feeder1"], signal.SIGTERM)
    if not os.environ.get("CONTROL"):
        c.run("restore", "--from", c.scratch / "monday", "--digest", digest, "--under", "old/")
    assert all(client("SET", f"bulk{number}", os.urandom(256 << 10)) == b"OK" for number in range(30))
    stop_all(c)
    c.bin = BIN
    for name in set(c.processes) - {"feeder1"}:
        c.start(name)
    time.sleep(5)
    assert c.conn()("SET", "paid", 1) == b"OK"
    if not os.environ.get("ALL_UP"):
        c.stop(["n3"], signal.SIGTERM)
    c.start("feeder1")
    time.sleep(15)
    records = Conn(feed_address(c), c.password)("XRANGE", "feed:paid", "-", "+")
    alerts = c.cli("alerts").stdout
    print(alerts, *Path(c.processes["feeder1"]["log"]).read_text().splitlines()[-4:], sep="\n")
    has_write = "b'paid'" in str(records)
    verdict(has_write and "no alerts" in alerts, f"the feed has the last write: {has_write}")
