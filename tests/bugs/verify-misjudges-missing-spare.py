"""`backup verify` fails a sound backup of 0.3.0 for want of a spare manifest, and passes a new one that has
lost its own.

Promises: backups from earlier releases still work, and `verify` reads every byte, spare manifests included.
Trigger: the store answers 403 for an object that is not there, as S3 does to whoever may not list the bucket.
And a new backup's `spares/` is deleted.
Expected: the first backup verifies, and the second does not. What happens: the reverse.
CONTROL=1: the store answers 404, and nothing is deleted.
"""

import os
import shutil

import kit_s3
from kit import OLD, Cluster, isolate, verdict
from kit_operators import must

isolate()

CONTROL, answer = os.environ.get("CONTROL"), kit_s3.answer
store = ["--endpoint", kit_s3.serve(9000)]


def without_listing(method: str, name: str, query: dict[str, str], body: bytes) -> tuple[int, bytes]:
    status, reply = answer(method, name, query, body)
    return (403, b"<Error><Code>AccessDenied</Code></Error>") if status == 404 else (status, reply)


with Cluster(OLD, nodes=3, racks=3, ranges=1) as c:
    assert c.conn()("SET", "a", 1) == b"OK"
    must(c.cli("backup", "create", "--to", "s3://bucket/old", *store, env=kit_s3.KEYS))

with Cluster(nodes=3, racks=3, ranges=1) as c:
    must(c.cli("backup", "create", "--to", c.scratch / "new"))
    if not CONTROL:
        kit_s3.answer = without_listing
        shutil.rmtree(c.scratch / "new/spares")
    old = c.cli("backup", "verify", "s3://bucket/old", *store, env=kit_s3.KEYS)
    new = c.cli("backup", "verify", c.scratch / "new")
    print(old.stderr, new.stderr)
    verdict(
        old.returncode == 0 and (new.returncode == 0) == bool(CONTROL),
        f"verify exits with {old.returncode} for the old backup, and {new.returncode} for the new",
    )
