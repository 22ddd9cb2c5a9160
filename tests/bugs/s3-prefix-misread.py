"""An S3 prefix does not mean what it means to other tools.

Expected: a backup that was copied to s3://bucket/NAME verifies there, and an empty "folder" made by a web console takes a backup.
Happens: `~` and letters beyond ASCII are percent-encoded in the objects' names, so a whole backup "has no manifest: it is no backup".
And a folder's marker of no bytes counts as content.
CONTROL=1: a plain name, and no marker.
"""

import os

from kit import Cluster, isolate, verdict
from kit_bucket import ENDPOINT, KEYS, objects, serve

isolate()
serve()
control, faults = os.environ.get("CONTROL"), []
with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB") as c:
    c.conn()("SET", "balance", 70)
    create, folder = ("backup", "create", "--key", c.dir / "keys/backup.key", "--to"), c.scratch / "backup"
    assert c.cli(*create, folder).returncode == 0
    for name in ["march"] if control else ["März", "march~1"]:
        objects.update(
            {
                f"{name}/{path.relative_to(folder)}": path.read_bytes()
                for path in folder.rglob("*")
                if path.is_file()
            }
        )
        if (
            done := c.cli("backup", "verify", f"s3://bucket/{name}", "--endpoint", ENDPOINT, env=KEYS)
        ).returncode:
            faults.append(done.stderr.strip())
    if not control:
        objects["april/"] = b""
    if (done := c.cli(*create, "s3://bucket/april", "--endpoint", ENDPOINT, env=KEYS)).returncode:
        faults.append(done.stderr.strip())
    verdict(not faults, "; ".join(faults) or "every place worked")
