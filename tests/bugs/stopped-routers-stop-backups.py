"""After a clean stop of every router, no backup can be taken.

Promise: `backup create` needs only a reader's key, and only a range that cannot be read stops it. A dead router's
transactions put a snapshot off for a second.
Trigger: clients make payments across tags and get every reply. The router is then stopped with SIGTERM, as when
operators cut clients off for a last backup. Nothing crashes.
Expected: the backup succeeds.
Happens: the router exits before it has released the locks of payments that it has acknowledged, and a reader's key
cannot end them. `backup create` fails after two minutes: "the ranges could not all be paused at once".
CONTROL=1: the router is stopped three seconds after the last reply.
"""

import os
import signal
import subprocess
import time

from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=8, memory="128MiB") as c:
    client = c.conn()
    for number in range(20):
        assert client("ATOMIC", "ADD", "alice", -1, "ADD", f"{{bob{number}}}", 1) == []
    client.close()
    time.sleep(3 if os.environ.get("CONTROL") else 0)
    c.stop(["router1"], signal.SIGTERM)
    try:
        done = c.cli("backup", "create", "--to", c.scratch / "last", timeout=15)
    except subprocess.TimeoutExpired:
        locks = [line for line in c.cli("status").stdout.splitlines() if line.startswith("locks")]
        verdict(False, f"no backup after 15 s; {locks}")
    verdict(done.returncode == 0, (done.stdout + done.stderr).splitlines()[0])
