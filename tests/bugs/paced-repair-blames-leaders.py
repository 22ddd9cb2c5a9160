"""`repair-held` names a node that holds up a repair. Its advice is to revoke a sound node that is named for
many ranges.

Trigger: a loss whose repairs take longer than 15 s to start at the cluster's own pace of 1,500 a second. At
the design's size that is two racks, or one rack when nodes are busy and halve the pace. Each leader starts
1,500 / members a second. So the script puts 450 members in the charter, of which 12 are nodes (the others
are observers), and gives each as many repairs to lead as two racks would: 85.
Expected: no node is blamed, since all are idle and honest.
Got: followers name every leader in `repair-held`, for orders that wait in its own pacing queue, and `health`
advises revoking each.
CONTROL=1 leaves the charter at 12 nodes, so that nothing is paced.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, isolate, until, verdict

isolate()

with Cluster(nodes=12, racks=12, ranges=3740, dead_after="5s", balance_moves_per_minute=0) as c:

    def enrol(number: int) -> str:
        return c.cli("enrol", "observer", f"o{number}", "--key", c.scratch / f"o{number}.key").stdout

    if not os.environ.get("CONTROL"):
        (c.scratch / "more.toml").write_text("\n".join(ThreadPoolExecutor(4).map(enrol, range(12, 450))))
        c.enact("add", c.scratch / "more.toml")
    time.sleep(8)
    assert c.cli("wait", "--within", "60s").returncode == 0
    c.stop(["n1"])
    until(lambda: time.sleep(0.5) or c.ask("status")["moves_open"], 60, "repairs")
    print(
        f"repaired in {until(lambda: time.sleep(0.5) or not c.ask('status')['under_replicated'], 120, 'the repair'):.0f} s"
    )
    time.sleep(2)
    blamed = {it["culprit"]: it["count"] for it in c.ask("alerts") if it["kind"] == "repair-held"}
    print(c.cli("health").stdout[:1200])
    verdict(not blamed, f"blamed for holding up repairs: {blamed}")
