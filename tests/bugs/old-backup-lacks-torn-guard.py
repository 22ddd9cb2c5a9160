"""A backup that an earlier release made lets a restore of some keys tear transactions unasked.

Promise: docs/operate/backup.md. If the backup's cluster has run a transaction across tags, `restore` needs `--allow torn`.
Trigger: the earlier release (COUNTERSIGN_FORMAT_6) makes a payment and a backup. A new cluster restores one account.
Expected: the restore stops, and asks for `--allow torn`.
Happens: it exits 0, since such a backup does not say that its cluster had transacted.
CONTROL=1: this release makes the backup.
"""

import os
from pathlib import Path
from typing import Any

from kit import BIN, Cluster, isolate, verdict
from kit_operators import fill
from kit_operators_lab import SECOND, said

isolate()

MAKER = BIN if os.environ.get("CONTROL") else Path(os.environ["COUNTERSIGN_FORMAT_6"])
SIZE: dict[str, Any] = {"nodes": 3, "racks": 3, "ranges": 2, "memory": "128MiB"}

with Cluster(MAKER, **SIZE) as source, Cluster(**SIZE, **SECOND) as target:
    fill(source.conn(), [("{alice}", 100), ("{bob}", 100)])
    assert source.conn()("ONCE", "1", "ATOMIC", "ADJUST", "{alice}", -30, "ADJUST", "{bob}", 30) == [70, 130]
    place = source.scratch / "sunday"
    digest = source.ask("backup", "create", "--to", place)["digest"]
    done = target.cli("restore", "--from", place, "--digest", digest, "--prefix", "{alice}")
    print(said(done))
    assert not done.returncode or "--allow torn" in done.stderr
    verdict(done.returncode, f"the restore exits {done.returncode}")
