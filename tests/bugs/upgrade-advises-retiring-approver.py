"""Two dead ends in step 5 of the upgrade: `draft upgrade` fails just after the start, and beside a down
approver.

Promise: CHANGELOG.md's steps, and one `draft vouch` ends any wait for a silent node.
Trigger: 0.3.0 crashes, and one machine, with a node and an approver, stays dark. The rest start with this
release.
Expected: step 5 works right after step 4, and its advice leads to a vouch, which needs only three
approvers.
Happens: at first "the approvers have just started", with no wait and no advice. Then `draft vouch` asks for
`draft upgrade`, which says of a3 "start each with this release, or retire it", and `draft retire a3` is
refused. The ranges stay down until a fifth approver has been enrolled, signed for and started.
CONTROL=1: the approver comes back, and the operator waits before the first draft.
"""

import os
import time

from kit import BIN, OLD, Cluster, isolate, until, verdict
from kit_operators import fill, patiently

isolate()

with Cluster(bin_dir=OLD, nodes=3, racks=3, ranges=2, dead_after="5s", memory="128MiB") as c:
    fill(c.conn(), [("balance", 70)])
    time.sleep(2)
    c.stop(list(c.processes))
    c.bin, is_control = BIN, bool(os.environ.get("CONTROL"))
    for name in set(c.processes) - ({"n3"} if is_control else {"n3", "a3"}):
        c.start(name, *(["--run-dir", c.dir / "run" / name] if name in c.named(role="node") else []))
    time.sleep(8 if is_control else 0)
    print("at once:", c.cli("draft", "upgrade").stderr.strip())
    until(lambda: "WAITING" in c.cli("status").stdout, 30, "the wait")
    time.sleep(6)
    for change in [("vouch",), ("upgrade",), *([] if is_control else [("retire", "a3")]), ("vouch",)]:
        try:
            c.enact(*change)
            print("draft", *change, "was enacted")
        except RuntimeError as error:
            print("draft", *change, "->", str(error).strip())
    reply = patiently(c, 10, "GET", "balance")
    verdict(reply == b"70", f"after every advised step, GET gives {reply!r}")
