"""A backup's first run, waking after --resume has finished the backup, writes another manifest over the
finished one.

Promise: A resumed backup restores with the digest that was printed, and an incremental one that exited 0
restores.
Trigger: a cluster of four ranges. The link from the backup's machine to the store stalls for some seconds.
The operator goes on from another machine with --resume, which exits 0 and prints a digest, and takes an
incremental backup on that. Then the link comes back.
Expected: both backups still verify with the digests that were printed. Happens: the first run stores its own
parts, makes a manifest of them, and writes it and its signature over the finished ones. The noted digest no
longer opens the backup, and nothing can restore the incremental one, since its base "is another backup".
CONTROL=1: the first run is killed before the link comes back.
"""

import json
import os
import subprocess
import threading
from typing import Any

import kit_s3 as s3
from kit import BIN, Cluster, isolate, until, verdict

isolate()

stalled, link_is_back = [], threading.Event()


def stall(method: str, path: str) -> None:
    if method == "PUT" and "/parts/" in path:
        stalled.append(path)
        link_is_back.wait()


bad_link, good_link = s3.serve(9000, stall), s3.serve(9001)
with Cluster(nodes=3, racks=3, ranges=4, memory="128MiB") as c:

    def backup(*words: object) -> Any:
        return c.cli("backup", *words, "--endpoint", good_link, "--json", env=s3.KEYS, timeout=60)

    client = c.conn()
    client.pipe([("SET", f"key:{digit}0000001", "monday") for digit in "0123456789abcdef"])
    first = c.spawn(
        [
            BIN / "countersign",
            "backup",
            "create",
            "--dir",
            c.dir,
            "--to",
            "s3://bucket/monday",
            "--endpoint",
            bad_link,
        ],
        env={**os.environ, **s3.KEYS},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    until(lambda: len(stalled) == 4, 30, "the first run's uploads")
    resumed = backup("create", "--to", "s3://bucket/monday", "--resume")
    if resumed.returncode:
        verdict(
            not os.environ.get("CONTROL"), "--resume was refused beside a running backup: " + resumed.stderr
        )
    client("SET", "key:10000001", "tuesday")
    noted = {
        "monday": json.loads(resumed.stdout)["digest"],
        "tuesday": json.loads(
            backup("create", "--to", "s3://bucket/tuesday", "--base", "s3://bucket/monday").stdout
        )["digest"],
    }
    check = lambda: {
        name: done.stderr.strip()
        for name, digest in noted.items()
        if (done := backup("verify", f"s3://bucket/{name}", "--digest", digest)).returncode
    }
    assert not check()

    if os.environ.get("CONTROL"):
        first.kill()
    link_is_back.set()
    print(
        "noted:",
        noted["monday"],
        "\nthe first run:",
        first.communicate(timeout=60)[0],
        "exit",
        first.returncode,
    )
    failed = check()
    verdict(not failed, f"both verified before the first run woke; now these do not: {failed}")
