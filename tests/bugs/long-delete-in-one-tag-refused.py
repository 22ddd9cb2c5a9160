"""MGET, EXISTS and DEL of over 5,000 keys are refused if the keys share a tag, and run if one more key has another.

Promise: for these commands, "beyond the limits on tags and keys each key stands alone" (docs/use/commands.md).
Trigger: each names 5,001 keys of one account.
Expected: they run, a key at a time, unless the manual no longer says so.
Happens: "ERR too many keys".
CONTROL=1: each also names a key of another tag.
"""

from pathlib import Path

from kit import Cluster, Err, isolate, verdict
from kit_clients_lab import CONTROL

isolate()
is_promised = (
    "beyond the limits on tags and keys **each key stands alone**,"
    in Path("docs/use/commands.md").read_text()
)

with Cluster(nodes=3, racks=3, ranges=1) as c:
    keys = [f"{{alice}}:record:{number}" for number in range(5001)] + ["other"] * CONTROL
    replies = {name: c.conn()(name, *keys) for name in ("MGET", "EXISTS", "DEL")}
    refused = {name: it for name, it in replies.items() if isinstance(it, Err) and it.startswith("ERR")}
    verdict(not (refused and is_promised), f"refused: {refused}")
