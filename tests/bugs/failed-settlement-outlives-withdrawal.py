"""A settlement whose `submit` failed, and which operators then withdrew, deletes a balance later.

Promise: docs/operate/operating.md, of proposals: "To withdraw a signed one, enact `draft acknowledge`."
Trigger: the link between the two voters is cut as a settlement is submitted, so `submit` fails. Operators withdraw it,
and a new `submit` says that it is withdrawn. Then the link is mended.
Expected: the key stays disputed.
Happens: it is deleted.
CONTROL=1: the settlement is first submitted after its withdrawal.
"""

import os
import time

from kit import Cluster, isolate, verdict
from kit_disputes import dispute_beside_absent_voter
from kit_operators import draft, patiently
from kit_operators_lab import SMALL, said, split_file, submit

isolate()

with Cluster(nodes=3, racks=3, split_keys=split_file(["x"]), **SMALL) as c:
    reader = ("--key", c.dir / "keys/backup.key")
    c.prepare_cuts(c.named(role="node"))
    _, away = dispute_beside_absent_voter(c)
    proposal, _ = draft(c, "settle", c.ask("disputes", *reader)["disputes"][0]["id"], "--delete", *reader)
    place = c.ask("locate", "pay")
    [follower] = set(place["voters"]) - {away, place["leader"]}
    c.cut((follower, place["leader"]))
    if not os.environ.get("CONTROL"):
        print("first:", said(done := submit(c, proposal, *reader, "--within", "3s")))
        assert done.returncode
    c.enact("acknowledge")
    print("again:", said(submit(c, proposal, *reader, "--within", "3s")))
    c.cut()
    assert patiently(c, 30, "SET", "a", 3) == b"OK"
    time.sleep(2)
    verdict((reply := c.conn()("GET", "pay")) is not None, f"GET gives {reply}")
