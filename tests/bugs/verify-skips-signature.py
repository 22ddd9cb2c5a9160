"""`backup verify` passes a backup whose signature is damaged, which then neither restores with --signed-by
nor takes an incremental.

Promise: `verify` reads every byte of the chain.
Trigger: the object `signature` is cut short, and the backup is verified as the manual's first example does,
with --digest.
Expected: verify fails, or at least names the signature. Happens: it exits 0 and says "verified". The
operating guide's restore, by --signed-by, is then refused.
CONTROL=1: the manifest is cut short instead.
"""

import os

from kit import Cluster, isolate, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    assert c.conn()("SET", "a", 1) == b"OK"
    place = c.scratch / "monday"
    digest = c.ask("backup", "create", "--to", place)["digest"]
    damaged = place / ("manifest" if os.environ.get("CONTROL") else "signature")
    damaged.write_bytes(damaged.read_bytes()[:-5])
    done = c.cli("backup", "verify", place, "--digest", digest)
    key = c.cli("key", "show", c.dir / "keys/backup.key").stdout.split()[-1]
    print("restore:", c.cli("restore", "--from", place, "--signed-by", key, "--under", "old/").stderr.strip())
    verdict(
        done.returncode != 0 or "signature" in done.stderr,
        f"verify exited {done.returncode}: {(done.stdout + done.stderr).splitlines()[0]}",
    )
