"""Operators are not stopped before they tear transactions, if those only deleted, or ran before a promotion.

Promise: docs/operate/backup.md: "If the cluster has ever run a transaction across tags, `restore` stops until you
add `--allow torn`." docs/operate/outages.md says the same of a rebuild.
Trigger: the cluster's transactions across tags only delete keys. One account is then restored in place.
    STANDBY=1: they are payments, and the cluster is a promoted standby that has replayed them.
Expected: the restore stops, and asks for `--allow torn`.
Happens: it prints the general warning, exits 0, and undoes half of the transaction.
CONTROL=1: one transaction in this very cluster also sets a key.
"""

import contextlib
import os
from typing import Any

from kit import Cluster, isolate, verdict
from kit_feed import archive_all, make_standby
from kit_operators import fill, must
from kit_operators_lab import SECOND, said

isolate()

size: dict[str, Any] = {"nodes": 3, "racks": 3, "ranges": 2, "memory": "128MiB"}
with contextlib.ExitStack() as stack:
    c = stack.enter_context(Cluster(feeders=1, **size))
    fill(c.conn(), [("{alice}", 100), ("{bob}", 100)])
    place = c.scratch / "sunday"
    digest = c.ask("backup", "create", "--to", place)["digest"]
    if os.environ.get("STANDBY"):
        source, c = c, stack.enter_context(Cluster(**size, **SECOND))
        options = make_standby(source, c)
        assert source.conn()("ATOMIC", "ADJUST", "{alice}", -30, "ADJUST", "{bob}", 30) == [70, 130]
        archive_all(source)
        must(c.cli("standby", "promote", "--allow=unfenced", *options))
        assert c.conn()("DEL", "{alice}") == 1
    else:
        assert c.conn()("ONCE", "close-1", "DEL", "{alice}", "{bob}") == 2
    if os.environ.get("CONTROL"):
        assert c.conn()("MSET", "{carol}", 1, "{dave}", 1) == b"OK"
    done = c.cli("restore", "--from", place, "--digest", digest, "--prefix", "{alice}")
    print(said(done))
    assert not done.returncode or "--allow" in done.stderr
    verdict(done.returncode, f"the restore exits {done.returncode}: {c.conn()('MGET', '{alice}', '{bob}')}")
