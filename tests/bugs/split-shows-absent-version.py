"""After a split, `disputes` shows a version, "absent", that no copy ever held, and `--keep` of that node
deletes the row.

Promise: `disputes` lists the copies' versions; a copy that came in an image has none, and `--keep` of it is
refused.
Trigger: a dispute opens while a voter is down, and the range is repaired. The range then splits below the
disputed key.
Expected: as before the split, the new copy shows no version, and `draft settle --keep` of it is refused.
What happens: it is listed as holding "(absent)". A settlement that keeps its version deletes the balance.
CONTROL=1: no split.
"""

import os
import time

from kit import Cluster, isolate, until, verdict
from kit_operators import draft, must, open_dispute, patiently, waits

isolate()

with Cluster(nodes=4, racks=4, ranges=1, dead_after="3s", balance_moves_per_minute=0, memory="128MiB") as c:
    reader = ["--key", c.dir / "keys/backup.key"]
    altered, sound, down = c.ask("locate", "balance")["voters"]
    open_dispute(c, "balance", altered, down)
    must(waits(c, 30, "--dead", down))
    must(waits(c, 60))
    (new,) = set(c.ask("locate", "balance")["voters"]) - {altered, sound}
    print(c.cli("disputes", *reader).stdout)
    if not os.environ.get("CONTROL"):
        before = c.ask("locate", "balance")["range"]
        c.enact("split", "b")
        until(lambda: c.ask("locate", "balance")["range"] != before, 30, "the split")
    time.sleep(2)
    print(c.cli("disputes", *reader).stdout)
    (dispute,) = c.ask("disputes", *reader)["disputes"]
    if (
        new not in dispute["versions"]
        or c.cli("draft", "settle", dispute["id"], "--keep", new, *reader).returncode
    ):
        verdict(True, f"{new} shows no version")
    must(c.cli("submit", draft(c, "settle", dispute["id"], "--keep", new, *reader)[0], *reader))
    reply = patiently(c, 5, "GET", "balance")
    verdict(reply is not None, f"versions {dispute['versions']}; after --keep {new}, GET gives {reply}")
