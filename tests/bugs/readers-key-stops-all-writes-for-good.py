"""A reader's key makes every range refuse every write for good. Revoking the key and restarting do not help.

Promise: docs/trust/threat-model.md. The worst that a reader's key can do is to read, sign a false backup, and "pause
writes for a fifth of the time". "No write depends on a clock."
Trigger: the stock `backup create`, with the reader's key, runs 260 times on a machine whose date is 101 years ahead.
Expected: clients' writes go on, at the latest once the key is revoked. The backups may be refused.
Happens: every write to every range gets UNKNOWN, through any router. Each backup leaves a session in each range, with
numbers that follow its date. The 257th raises the range's floor for all other sessions to such a number, and routers
refuse to skip more than a century. The floor is replicated state, and nothing lowers it.
CONTROL=1: the same backups, with the right date.
"""

import os
import signal
import subprocess

from kit import Cluster, isolate, verdict
from kit_faults import movable_date
from kit_operators import fill, patiently

isolate()

YEARS = 0 if os.environ.get("CONTROL") else 101
KEYS = ["key:10", "key:50", "key:90", "key:d0"]  # One in each range.

with Cluster(nodes=3, racks=3, ranges=len(KEYS), memory="128MiB") as c:
    fill(c.conn(), ((key, "before") for key in KEYS))
    date, refused = movable_date(c.scratch / "offset", YEARS * 365 * 86_400)[0], 0
    for number in range(260):
        words = [
            "backup",
            "create",
            "--key",
            c.dir / "keys/backup.key",
            "--to",
            c.scratch / f"backup{number}",
        ]
        try:
            refused += c.cli(*words, env=date, timeout=10).returncode != 0
        except subprocess.TimeoutExpired:
            refused += 1
        if refused == 3:
            break

    c.enact("revoke", "backup")
    servers = c.named(role="node") + c.named(role="router")
    c.stop(servers, signal.SIGTERM)
    for name in servers:
        c.start(name)
    assert all(patiently(c, 30, "GET", key) == b"before" for key in KEYS), "the cluster has not come back"
    failed = [reply for key in KEYS if (reply := patiently(c, 5, "SET", key, "after")) != b"OK"]
    verdict(
        not failed,
        f"after the revocation and a restart, {len(failed)} of {len(KEYS)} ranges take no write {failed[:1]}",
    )
