"""The loss of one site of three stops ranges for good, if the cluster is going from three copies to five.

Promise: docs/operate/operating.md: with three sites, after a site's loss "every key is writable within 2 s", and it
"needs no operator". docs/trust/rules.md excepts only a cluster "with only three racks". This one has nine.
Trigger: `draft limits --copies 5`, whose review gives no warning. A site is lost while the copies are being made.
Expected: every key is writable.
Happens: a range passes through four voters, two of them in one site. Those with two in the lost site stop. The
guide's remedy, a drain of the site, cannot move them. Only the site's return or a rebuild helps.
CONTROL=1: the site is lost after the moves have ended.
"""

import collections
import os
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import fill, must, waits
from kit_operators_lab import SMALL, split_file

isolate()

tags = [f"{{t{number:02}}}" for number in range(18)]
with Cluster(
    nodes=9, racks=9, sites=3, routers=2, split_keys=split_file(tags[1:]), repair_bytes_per_s="1MiB", **SMALL
) as c:
    fill(c.conn(), ((f"{tag}{number}", os.urandom(50_000)) for tag in tags for number in range(50)))
    c.enact("limits", "--copies", 5)
    if os.environ.get("CONTROL"):
        must(waits(c, 90))
    else:
        until(lambda: c.ask("status")["moves_done"] >= len(tags) * 2 // 3, 60, "some moves")
    sites = [[c.processes[node]["site"] for node in c.ask("locate", tag)["voters"]] for tag in tags]
    halves = collections.Counter(
        site for own in sites for site in set(own) if 2 * own.count(site) >= len(own)
    )
    site = max(("s1", "s2", "s3"), key=halves.__getitem__)
    c.stop(c.named(site=site))

    def stopped() -> list[str]:
        replies = c.conn(int(site == "s1")).pipe([("SET", tag, 1) for tag in tags])
        return [tag for tag, reply in zip(tags, replies) if reply != b"OK"]

    time.sleep(8)
    if not (first := stopped()):
        verdict(True, f"every range is writable without {site}")
    c.enact("drain", "--site", site, allow=["sites", "racks"])
    waits(c, 20)
    verdict(
        False,
        f"{len(first)} of {len(tags)} ranges stop with {site}, and {len(stopped())} stay so after its drain",
    )
