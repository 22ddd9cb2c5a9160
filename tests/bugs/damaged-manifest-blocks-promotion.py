"""One damaged object in the archive keeps a sound standby from being promoted, and no --allow is named.

Promise: "At a damaged beat, `promote` names the `--allow` that gives up the rest."
Trigger: the first cluster is gone, and one bit of the archive is wrong. KIND says where:
  newest (the default): in the last manifest, which the standby has not begun. Small beats' records lie in the manifest.
  applied: in a piece of the last beat, which the standby has already replayed in full.
  oldest: in the first manifest, from before the standby's backup.
Expected: the promotion succeeds, at worst with the --allow that it names.
Happens: every promotion exits 1, and all keys stay closed.
CONTROL=1: nothing is damaged.
"""

import os
import re
import time

from kit import BIN, Cluster, isolate, until, verdict
from kit_feed import make_standby, objects

isolate()

KIND = os.environ.get("KIND", "newest")

with (
    Cluster(nodes=3, racks=3, ranges=2, feeders=1) as source,
    Cluster(nodes=3, racks=3, ranges=2, port=6500, base_port=7500) as standby,
):
    assert source.conn()("SET", "balance", 100) == b"OK"
    options = make_standby(source, standby)
    assert source.conn()("SET", "last", os.urandom(100_000)) == b"OK"
    until(lambda: objects(source, "pieces"), 30, "a piece")
    number = objects(source, "pieces")[-1].name.partition("-")[0]
    until(lambda: objects(source, "beats")[-1].name == number, 30, "its manifest")
    source.stop(list(source.processes))
    if KIND == "applied":
        standby.spawn([BIN / "countersign", "standby", "follow", *options])
        time.sleep(5)

    beats, pieces = objects(source, "beats"), objects(source, "pieces")
    if not os.environ.get("CONTROL"):
        path = {"newest": beats[-1], "applied": pieces[-1], "oldest": beats[0]}[KIND]
        held = bytearray(path.read_bytes())
        held[len(held) // 2] ^= 1
        path.write_bytes(held)
    done = standby.cli("standby", "promote", *options)
    if advice := re.search(r"--allow [\w-]+", done.stderr):
        done = standby.cli("standby", "promote", *options, *advice[0].split())
    balance = standby.conn()("GET", "balance")
    verdict(balance == b"100", f"the promotion said {done.stdout + done.stderr!r}; GET gives {balance}")
