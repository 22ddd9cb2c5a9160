"""An incremental backup exits 0 and prints a digest although its base's data is gone, so nothing can restore
it.

Promise: a backup that exits 0 is exact, however it was interrupted.
Trigger: one of the base's parts is deleted (a job that clears old or large files), before the incremental
backup begins.
    HOW=during: the whole base is deleted (a retention job) while the incremental backup runs, just before it
writes its last receipt.
Expected: `backup create --base` fails, or its backup verifies. Happens: it exits 0, as does the next one on
top of it. `verify` and `restore` fail on both.
CONTROL=1: nothing is deleted.
"""

import os
from typing import Any

import kit_s3 as s3
from kit import Cluster, isolate, verdict

isolate()

control, during, armed = os.environ.get("CONTROL"), os.environ.get("HOW") == "during", []


def fault(method: str, path: str) -> Any:
    if armed and during and not control and method == "PUT" and "/tuesday/receipts/" in path:
        [s3.objects.pop(name, None) for name in list(s3.objects) if name.startswith("monday/")]


endpoint = s3.serve(9900, fault)
with Cluster(nodes=3, racks=3, ranges=1, memory="128MiB") as c:
    run = lambda *words: c.cli("backup", *words, "--endpoint", endpoint, env=s3.KEYS)
    client = c.conn()
    assert client("SET", "{alice}balance", 100) == b"OK"
    assert run("create", "--to", "s3://bucket/monday").returncode == 0
    assert client("SET", "{bob}balance", 5) == b"OK"
    armed.append(1)
    if not during and not control:
        del s3.objects[next(name for name in s3.objects if name.startswith("monday/parts/"))]
    made = run("create", "--to", "s3://bucket/tuesday", "--base", "s3://bucket/monday")
    later = run("create", "--to", "s3://bucket/wednesday", "--base", "s3://bucket/tuesday")
    checked = run("verify", "s3://bucket/tuesday")
    verdict(
        (made.returncode != 0 and not control) or checked.returncode == 0,
        f"create exits {made.returncode}, and the next {later.returncode}; verify exits {checked.returncode}: {checked.stderr.strip()}",
    )
