"""A listing of a snapshot reads all the old values that its range keeps for *older* ones, so `RANGE ...
LIMIT 1` never gets an answer.

Promise: a snapshot can be read until it ends, one SCAN looks at 10,000 keys, clients' snapshots do not stop a
backup.
Trigger: one snapshot stays open, as a backup's does. Short ones are made and dropped, as by a trial balance,
and between each two the range's million small keys (under 60 MB) are rewritten. No more than two snapshots
are ever open.
Expected: `AT newest RANGE "" "" LIMIT 1` takes milliseconds.
What happens: it takes 0.3 to 0.6 s more in each round, and then gets TRYAGAIN at every attempt, in an idle
cluster.
CONTROL=1: the same writes, and only the last snapshot. BACKUP=1 also times a backup.
"""

import os
import subprocess
import time
from typing import Any

from kit import Cluster, Err, isolate, now, verdict
from kit_store import retry

isolate()

ROUNDS = int(os.environ.get("ROUNDS", 16))
with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB", range_ops_per_s=10**7) as c:
    r, control = c.conn(timeout=60), os.environ.get("CONTROL")

    def load(value: Any) -> Any:
        for tag in range(500):
            assert (
                retry(r, "MSET", *[word for at in range(2000) for word in (b"{%04d}%04d" % (tag, at), value)])
                == b"OK"
            )

    def fails(token: Any) -> Any:
        began, reply = now(), r("AT", token, "RANGE", "", "", "LIMIT", 1)
        print(f"  {now() - began:.2f} s: {reply}", flush=True)
        return isinstance(reply, Err) or now() - began > 1

    token = None
    for number in range(ROUNDS):
        load(b"%08d" % number)
        if control and number < ROUNDS - 1:
            continue
        if number > 1 and not control:
            retry(r, "SNAPSHOT", "DROP", token)
        token = retry(r, "SNAPSHOT", "CREATE")
        assert not isinstance(token, Err), token
    time.sleep(20)
    failed = sum(fails(token) for _ in range(5))
    if os.environ.get("BACKUP"):
        began = now()
        try:
            print(
                "backup: exit",
                c.cli("backup", "create", "--to", c.scratch / "backup", timeout=150).returncode,
                f"after {now() - began:.0f} s",
            )
        except subprocess.TimeoutExpired:
            print("backup: not done in 150 s")
    verdict(
        not failed,
        f"{failed} of 5 listings of one key failed or took over a second in an idle cluster, with {len(r('SNAPSHOT', 'LIST'))} snapshots open",
    )
