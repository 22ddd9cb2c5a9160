"""A backup that takes longer than keep_once lacks the ONCE ids of its moment, so resent payments apply twice
after a restore.

Promise: A backup holds every key, and every kept ONCE id with its reply, as they all were at one moment.
After a restore, a resent write that the backup holds gets its first reply.
Trigger: keep_once is 10 s. A payment is made just before the backup begins. The backup's second share is run
40 s later. (Any backup that reads a range later than its ids expire will do: a long one, or one that is
resumed.)
Expected: the restored cluster has the payment and its id, so the resent payment gets its first reply and
changes nothing. Happens: the backup exits 0 and verifies, and has the payment without its id. The resent
payment applies again.
CONTROL=1: the second share is run at once.
"""

import json
import os
import time

from kit import Cluster, isolate, verdict

isolate()

PAY = ("ONCE", "pay-1", "ADJUST", "{zoe}balance", -30, "MIN", 0)
with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB", keep_once="10s") as source:
    client, place = source.conn(), source.scratch / "monday"
    assert client("SET", "{zoe}balance", 100) == b"OK" and client(*PAY) == 70
    assert source.ask("backup", "create", "--to", place, "--share", "1/2")["finished"] is False
    assert client(*PAY) == 70  # The id was kept at the backup's moment, and after it.
    time.sleep(0 if os.environ.get("CONTROL") else 40)
    done = source.cli("backup", "create", "--to", place, "--share", "2/2", "--json")
    if done.returncode:
        verdict(not os.environ.get("CONTROL"), "the backup did not claim to be whole: " + done.stderr)
    digest = json.loads(done.stdout)["digest"]
    assert source.cli("backup", "verify", place, "--digest", digest).returncode == 0
    with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB", port=6500, base_port=7500) as target:
        done = target.cli("restore", "--from", place, "--digest", digest)
        assert done.returncode == 0, done.stderr
        print(done.stdout.splitlines()[0])
        client = target.conn()
        before, reply, after = client("GET", "{zoe}balance"), client(*PAY), client("GET", "{zoe}balance")
        verdict(
            (before, reply, after) == (b"70", 70, b"70"),
            f"restored balance {before}; the resent payment got {reply}; balance now {after}",
        )
