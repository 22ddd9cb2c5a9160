"""A deep pipeline is slowed and not refused, in an idle cluster. A variant of `duplicate-record-fails-bulk-load`.

Trigger: a user with write-once records pipelines one posting whose record exists, and then 20,000 debits of an account
that is empty.
Expected: one NOPERM, and BELOWFLOOR for the others, as without the duplicate. Got: the lane's batches are cut to one
command, and grow again only after a reply that is no refusal. Pacing does not count those round trips, so one debit
gets UNKNOWN and the rest TRYAGAIN.
CONTROL=1 has no duplicate.
"""

import collections
import os
import signal
import time

from kit import Cluster, Conn, enc, isolate, now, until, verdict

isolate()
N = 20_000

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m", memory="256MiB") as c:
    added = c.cli("user", "--users", c.dir / "users.toml", "add", "teller", "--write-once", "{*}:record:")
    c.send(["router1"], signal.SIGHUP)
    time.sleep(1)
    conn = Conn(c.routers[0], "teller", added.stdout.strip())
    first = "k" if os.environ.get("CONTROL") else "{bank}:record:1"
    until(lambda: conn("SET", first, "posting") == b"OK", 20, "the range serves")
    debits = (enc("ONCE", n, "ADJUST", "{bank}:balance", -1, "MIN", 0) for n in range(N))
    data, began = enc("SET", "{bank}:record:1", "posting") + b"".join(debits), now()
    conn.stream(data)
    replies = collections.Counter(str(conn.read()).split()[0] for _ in range(N + 1))
    verdict(replies["BELOWFLOOR"] == N, f"in {now() - began:.1f} s: {dict(replies)}")
