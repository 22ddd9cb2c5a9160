"""A forged death raises no alert within 4 s of the node's start, though it has no effect.

Promise: README.md. Unapproved commands are refused, and reported.
Trigger: `forged-deaths` on a cluster that has just started. Its first forgery is the one that counts here.
CONTROL=1 waits first.
"""

import json
import os
import time

from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=6, racks=6, ranges=16, memory="128MiB") as c:
    time.sleep(6 if os.environ.get("CONTROL") else 0)
    done = c.cli("forged-deaths", "--no-load", "--json", "--dir", c.dir, program="countersign-drill")
    assert done.returncode == 0, done.stdout + done.stderr
    first = json.loads(done.stdout)["details"][0]
    verdict(first["reported"], f"the first forgery's alert is {first['reported']}")
