"""A full tag that has been emptied goes on refusing every write with TAGFULL. There is no fault.

Promise: only a tag above four times `range_bytes` gets TAGFULL. The error says "delete some of its keys", and the
manual says to free space and send the write again.
Trigger: a tag grows until TAGFULL, and so gets a range of its own. A client then deletes all its keys.
Expected: writes are taken again within seconds.
Happens: the empty tag stays full, whatever the client retries or deletes with DEL. The leader measures a full tag again
only if the range's count of written bytes is above zero. The check for a merge measures the range first, finds it
small, and sets that count to zero.
HOW=del deletes with one DEL in place of DELRANGE.
CONTROL=1: the client leaves a tenth of the keys, so the range is too large to merge.
"""

import os
import time

from kit import Cluster, isolate, now, until, verdict
from kit_ranges_lab import purger

isolate()

with Cluster(nodes=3, racks=3, ranges=1, range_bytes="1MiB", memory="128MiB") as c:
    r, value = purger(c), os.urandom(50_000)
    # Its neighbours are of an ordinary size, so none merges with it.
    assert {r("SET", f"{{{tag}}}{number}", value) for tag in "az" for number in range(12)} == {b"OK"}
    # Either measurement may come first, so it tries three times.
    for _ in range(3):
        keys: list[str] = []
        while "TAGFULL" not in str(r("SET", key := f"{{m}}{len(keys):04}", value)):
            keys.append(key)
            assert len(keys) < 1000, "the tag never fills"
            time.sleep(0.03)
        until(
            lambda: c.ask("locate", "{m}")["span"] == {"start": "{m}", "end": "{z}"},
            30,
            "a range for the tag",
        )
        time.sleep(7)

        first = len(keys) // 10 if os.environ.get("CONTROL") else 0
        if os.environ.get("HOW") == "del":
            assert r("DEL", *keys[first:]) == len(keys) - first
        else:
            assert r("DELRANGE", keys[first], "{m}~") == b"OK"
        began = now()
        while (reply := r("SET", "{m}0000", 1)) != b"OK" and now() - began < 30:
            r("DEL", keys[-1])
            time.sleep(0.2)
        left = len(r("RANGE", "{m}", "{m}~")) // 2
        print(f"{now() - began:.1f} s after the deletion, the tag has {left} keys, and SET gets {reply!r}")
        if reply != b"OK":
            break
    verdict(reply == b"OK", f"a write to the tag gets {reply!r}")
