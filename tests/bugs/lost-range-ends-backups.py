"""Once a range has lost all three copies, its keys can never be restored, and the rest of the cluster can
never be backed up.

Promise (the advice of `draft rebuild` and `health`): "NO COPY IS LEFT of the keys ...; only a backup has
them", and "restore a backup".
Trigger: three nodes that share a range are lost for good. Operators sign the rebuild, which retires them.
(Beyond The loss itself is no bug.)
Expected: some decision makes those keys usable again, so that the backup can fill them, or at least the
surviving ranges can be backed up.
What happens: a second rebuild is refused, `restore --start --end` and `backup create` both fail after two
minutes, and nothing ends that. The only way out is a new cluster from the *old* backup, which drops every
later write of the healthy ranges unless clients copy them by hand. Operators now sign a second rebuild with
--allow empty.
CONTROL=1: two of the range's nodes are lost.
"""

import os
import subprocess
import time

from kit import BIN, Cluster, Err, isolate, verdict
from kit_operators import draft, fill, must, patiently

isolate()

with Cluster(nodes=7, racks=7, ranges=16, memory="128MiB", dead_after="2s") as c:
    fill(c.conn(), [(f"key:{i:02x}5", i) for i in range(256)])
    digest = c.ask("backup", "create", "--to", c.scratch / "monday")["digest"]
    where = c.ask("locate", "key:75")
    lost = where["voters"][: 2 if os.environ.get("CONTROL") else 3]
    c.stop(lost)
    if len(lost) == 3:
        c.enact("waiver", *lost)
    must(c.cli("wait", "--dead", *lost, "--within", "1m"))
    c.enact("rebuild", *lost)
    if len(lost) == 3:
        assert isinstance(patiently(c, 3, "GET", "key:75"), Err), (
            "the keys must not read as absent before operators allow it"
        )
        must(c.cli("submit", draft(c, "rebuild", *lost, allow=["empty"])[0], "--allow", "empty"))
    time.sleep(10)
    print("another rebuild:", c.cli("draft", "rebuild", *lost).stderr.strip())
    patiently(c, 5, "DEL", *[f"key:7{i:x}5" for i in range(16)])
    run = lambda *words: c.spawn(
        [BIN / "countersign", *words, "--dir", c.dir],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    # One after the other, since no snapshot is made while a restore is unfinished.
    backup = run("backup", "create", "--to", c.scratch / "tuesday")
    print("backup", backup.communicate(timeout=200)[0].strip()[:300])
    restore = run("restore", "--from", c.scratch / "monday", "--digest", digest, "--prefix", "key:75")
    print("restore", restore.communicate(timeout=200)[0].strip()[:300])
    verdict(
        not (backup.returncode or restore.returncode),
        f"backup exits with {backup.returncode}, and the restore of the lost keys with {restore.returncode}",
    )
