"""`draft acknowledge` does not withdraw a signed settlement, waiver, split or merge.

Promise: docs/operate/operating.md, of proposals: "To withdraw a signed one, enact `draft acknowledge`."
docs/trust/rules.md, version 4: "A decision counts only on the charter that it was drafted on."
Trigger: operators sign a settlement that deletes a disputed balance, think better of it, and withdraw it. Someone who
has the file then submits it.
    KIND=waiver, split or merge: the proposal is of that kind.
Expected: `submit` is refused.
Happens: it exits 0, and the balance is deleted. Only amendments and rebuilds name their charter in what is signed.
CONTROL=1: the proposal is an amendment.
"""

import os

from kit import Cluster, isolate, verdict
from kit_disputes import dispute_beside_absent_voter
from kit_operators import draft
from kit_operators_lab import SMALL, said, split_file, submit

isolate()

kind = "amendment" if os.environ.get("CONTROL") else os.environ.get("KIND", "settlement")
with Cluster(nodes=3, racks=3, split_keys=split_file(["x"]), **SMALL) as c:
    reader = ("--key", c.dir / "keys/backup.key")
    if kind == "settlement":
        dispute_beside_absent_voter(c)
        change: tuple[object, ...] = (
            "settle",
            c.ask("disputes", *reader)["disputes"][0]["id"],
            "--delete",
            *reader,
        )
    else:
        change = {
            "amendment": ("limits", "--keep-once", "4d"),
            "waiver": ("waiver", "n1", "n2", "n3"),
            "split": ("split", "m"),
            "merge": ("merge", "x"),
        }[kind]
    proposal, _ = draft(c, *change)
    c.enact("acknowledge")
    done = submit(c, proposal, *reader)
    balance = f"; GET gives {c.conn()('GET', 'pay')}" if kind == "settlement" else ""
    verdict(done.returncode, f"the withdrawn {kind}: {said(done)}{balance}")
