"""A sound log gives the outcome NOLOG to a write whose connection has closed.

Promise: "A write whose connection has closed gets the outcome that it would have been told", and NOLOG means that the
router cannot write its log (docs/use/clients.md).
Trigger: --log-writes to a sound file. No fault. 300 new connections each send a PING and 50 INCRs, and reset.
Expected: OK, TRYAGAINLATER or UNKNOWN. Happens: NOLOG. CONTROL=1: each reads its replies first.
"""

import collections
import json
import os
import signal
import socket
import struct
import time
from pathlib import Path

from kit import Cluster, enc, isolate, until, verdict

isolate()
with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    c.stop(["router1"], signal.SIGTERM)
    c.start("router1", "--log-writes")
    time.sleep(2)
    until(lambda: c.conn()("SET", "a", 1) == b"OK", 20, "the range")
    for _ in range(300):
        conn = c.conn()
        conn.socket.sendall(enc("PING") + enc("INCR", "a") * 50)
        for _ in range(51 if os.environ.get("CONTROL") else 1):
            conn.read()
        conn.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        conn.close()
    time.sleep(2)
    lines = map(json.loads, Path(c.processes["router1"]["log"]).read_text().splitlines())
    outcomes = collections.Counter(line["outcome"] for line in lines if "outcome" in line)
    verdict("NOLOG" not in outcomes, f"the log's outcomes are {dict(outcomes)}")
