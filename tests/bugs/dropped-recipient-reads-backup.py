"""A recipient who was dropped can still read balances from later full backups that are not encrypted to her.

Promise: an encrypted backup shows only times, and each range's first key and count.
Trigger: Monday's backup is encrypted to ada and cleo. Cleo leaves. Tuesday's is a full backup, encrypted to
ada alone.
Expected: nothing that cleo can decrypt says anything of Tuesday's values.
What happens: Monday's manifest gives her the key of the fingerprints, which are not encrypted. It is the same
in every backup by that reader. She finds Tuesday's balances by guessing, at about a million guesses a second
in Python.
CONTROL=1: the reader's key is rotated between the two. Needs `pip install blake3 pyrage`.
"""

import os
import random

import blake3
import pyrage

from kit import Cluster, isolate, verdict
from kit_log import CONTROL, must

isolate()

with Cluster(nodes=3, racks=3, ranges=2, memory="128MiB") as c:
    ada, cleo = (pyrage.x25519.Identity.generate() for _ in range(2))
    conn, monday, tuesday = c.conn(), c.scratch / "monday", c.scratch / "tuesday"
    conn("SET", "{alice}balance", 5)
    must(
        c.cli(
            "backup",
            "create",
            "--to",
            monday,
            "--encrypt-to",
            ada.to_public(),
            "--encrypt-to",
            cleo.to_public(),
        )
    )
    if CONTROL:
        c.enact("rotate", "backup", "--to", must(c.cli("key", "new", c.scratch / "next")).strip())
        os.rename(c.scratch / "next", c.dir / "keys/backup.key")
    secret = random.randrange(1_000_000)
    conn("SET", "{alice}balance", secret)
    must(c.cli("backup", "create", "--to", tuesday, "--encrypt-to", ada.to_public()))

    manifest = (monday / "manifest").read_bytes()
    at = manifest.index(b"age-encryption.org/v1")
    key = pyrage.decrypt(manifest[at : at + (manifest[at - 2] & 127) + (manifest[at - 1] << 7)], [cleo])[-32:]
    stored = b"".join(path.read_bytes() for path in (tuesday / "fingerprints").iterdir())
    item = lambda name, value: bytes([len(name)]) + name + b"\0\1" + bytes([len(value)]) + value
    found = [
        n
        for n in range(1_000_000)
        if blake3.blake3(item(b"{alice}balance", b"%d" % n), key=key).digest(16) in stored
    ]
    verdict(
        not found,
        f"Tuesday's balance is {secret}; with only her own identity and the backups' files, cleo finds {found}",
    )
