"""One duplicate in an add-only user's pipeline makes most of the rest fail, in an idle cluster.

Trigger: an add-only user pipelines 30,000 new records of one tag. The 100th exists already, as after a
resend.
Expected: one NOPERM, and OK for the others. Got: the batch is halved until the duplicate is alone, and that
size of one is handed down the lane for good. Each later write takes a round trip that pacing does not
count, and they run out of time.
CONTROL=1 has no duplicate.
"""

import collections
import os
import signal
import time

from kit import Cluster, Conn, enc, isolate, now, until, verdict

isolate()
N = 30_000

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="256MiB") as c:
    password = c.cli("user", "--users", c.dir / "users.toml", "add", "recorder", "--add-only").stdout.strip()
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    conn, first = Conn(c.routers[0], "recorder", password), "k" if os.environ.get("CONTROL") else "{bank}:100"
    until(lambda: conn("SET", first, "posting") == b"OK", 20, "the range serves")
    data, began = b"".join(enc("SET", f"{{bank}}:{n}", "posting") for n in range(N)), now()
    conn.stream(data)
    replies = collections.Counter(str(conn.read())[:32] for _ in range(N))
    verdict(replies["b'OK'"] >= N - 1, f"in {now() - began:.1f} s: {dict(replies)}")
