"""Keep_once is cut while a backup runs. The backup exits 0 without ids that were kept at its moment, and a
resent payment applies twice.

Promise: docs/operate/backup.md: "A range keeps the ids of the backup's moment until the backup has read it,
however short keep_once is".
Trigger: keep_once is 2 minutes. A payment is 12 s old at the backup's moment. Between its two shares,
keep_once is cut to 3 s.
Expected: the restored cluster (72 hours) gives the resent payment its first reply. Happens: the ids in the
backup's snapshot are judged by the new period, and are deleted from it.
CONTROL=1: no cut.
"""

import os
import time

from kit import Cluster, isolate, verdict

isolate()

PAY = ("ONCE", "pay-1", "ADJUST", "{zoe}balance", -30, "MIN", 0)
with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB", keep_once="2m") as source:
    client, place = source.conn(), source.scratch / "monday"
    assert client("SET", "{zoe}balance", 100) == b"OK" and client(*PAY) == 70
    time.sleep(12)
    assert source.ask("backup", "create", "--to", place, "--share", "1/2")["finished"] is False
    assert client(*PAY) == 70  # The id was kept at the backup's moment, and after it.
    if not os.environ.get("CONTROL"):
        source.enact("limits", "--keep-once", "3s", allow=["keep_once"])
    time.sleep(8)
    digest = source.ask("backup", "create", "--to", place, "--share", "2/2")["digest"]
    with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", port=6500, base_port=7500) as target:
        target.ask("restore", "--from", place, "--digest", digest)
        client = target.conn()
        before, reply, after = client("GET", "{zoe}balance"), client(*PAY), client("GET", "{zoe}balance")
        verdict(
            (before, reply, after) == (b"70", 70, b"70"),
            f"restored balance {before}; the resent payment got {reply}; balance now {after}",
        )
