"""`backup create`, with no --share, exits 0 without having made a backup, if a listing lacks one of its
receipts.

Promise: An interrupted backup never looks whole, and a failed command exits 1.
Trigger: either of these, while a backup of 16 ranges runs. The place is deleted, which is how the manual says
to give a backup up, or what a job that clears old files may do. The store's listing lags a second behind its
writes, as in S3-compatible stores without list-after-write consistency.
Expected: the command finishes the backup, or exits 1. Happens: it prints "share 1/1 is done; other shares
have N ranges to go" and exits 0. There is no manifest and no other share. A nightly job that goes by the exit
status reports success, and the snapshot ends an hour later, after which --resume is too late.
CONTROL=1: nothing is deleted, and listings are current.
"""

import os
from typing import Any

import kit_s3 as s3
from kit import Cluster, isolate, now, verdict

isolate()

CONTROL, receipts, written_at = os.environ.get("CONTROL"), [], {}


def fault(method: str, path: str) -> Any:
    written_at.setdefault(path.removeprefix("/bucket/"), now())
    if (
        method == "PUT"
        and "/deleted/receipts/" in path
        and (receipts.append(path) or len(receipts) == 12)
        and not CONTROL
    ):
        s3.objects.clear()


s3.is_listed = lambda name: (
    CONTROL or not name.startswith("lagging/receipts/") or now() - written_at[name] > 1
)
endpoint, false = s3.serve(9000, fault), []
with Cluster(nodes=3, racks=3, ranges=16, memory="128MiB") as c:
    c.conn().pipe([("SET", f"key:{digit}0000001", 1) for digit in "0123456789abcdef"])
    for name in ("deleted", "lagging"):
        done = c.cli(
            "backup", "create", "--to", f"s3://bucket/{name}", "--endpoint", endpoint, env=s3.KEYS, timeout=80
        )
        check = c.cli(
            "backup", "verify", f"s3://bucket/{name}", "--endpoint", endpoint, env=s3.KEYS, timeout=30
        )
        print(
            f"{name}: exit {done.returncode}, {(done.stdout + done.stderr).splitlines()[0]!r}; verify: exit {check.returncode} {check.stderr.strip() * check.returncode}"
        )
        false += [name] * (done.returncode == 0 and check.returncode != 0)
    verdict(not false, f"exited 0 with no backup: {false}")
