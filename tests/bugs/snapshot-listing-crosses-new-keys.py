"""A snapshot of two keys cannot be listed once one tag has gained millions of records, since a page must
finish its tag.

Promise: a snapshot can be read until it ends, out of time, RANGE replies PARTIAL with the key to go on from.
Trigger: after SNAPSHOT CREATE, {bank} gains six million small records. The manual allows a tag 11 million,
"in an hour at 3,000 postings a second".
Expected: `AT token RANGE "" "" LIMIT 10`, the example ledger's trial balance, gives the two balances, or
PARTIAL.
What happens: TRYAGAIN "no reachable leader" at every attempt, in an idle cluster.
CONTROL=1: the same records go to 3,000 tags.
"""

import os
import time

from kit import Cluster, Err, isolate, now, verdict
from kit_store import retry

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB", range_bytes="1GiB", range_ops_per_s=10**7) as c:
    r = c.conn()
    assert r("SET", "{bank}:balance", 5) == r("SET", "{carol}:balance", 6) == b"OK"
    token = retry(r, "SNAPSHOT", "CREATE")
    for lot in range(int(os.environ.get("LOTS", 3000))):
        tag = b"{bank%04d}" % lot if os.environ.get("CONTROL") else b"{bank}"
        assert (
            retry(
                r,
                "MSET",
                *[word for at in range(2000) for word in (b"%s:record:%08d" % (tag, lot * 2000 + at), b"30")],
            )
            == b"OK"
        )
    time.sleep(15)
    failed = 0
    for _ in range(5):
        began, reply = now(), r("AT", token, "RANGE", "", "", "LIMIT", 10)
        print(f"{now() - began:.2f} s: {reply}", flush=True)
        failed += isinstance(reply, Err) and not reply.startswith("PARTIAL")
    verdict(not failed, f"{failed} of 5 listings failed, with no key to go on from")
