""" "A node stays within a tenth of its --memory", and "commands of several MiB need 256 MiB". These commands
have under 200 bytes.

Trigger: 640 values of 1 MiB lie in 8 ranges, and are not in the kernel's page cache, as is usual when the
data outgrows the machine's memory. One client deletes them with one pipeline of DELs, of 8 keys each.
Expected: no node of --memory 256MiB passes 282 MiB.
Got: the nodes that follow those ranges reach about twice their setting or more. The rows that a background
lookup has read are handed back to the event loop up to a count (256), and not up to a size.
CONTROL=1 deletes the same keys with DELRANGE. KEYS=1 sends one key to a DEL, and MEMORY sets --memory in MiB.
"""

import os
import tempfile
import time
from pathlib import Path

from kit import Cluster, Conn, isolate, verdict
from kit_store import evict, mem, purger, reset_peak, retry

isolate()

MEMORY, KEYS, TAGS = (
    int(os.environ.get("MEMORY", 256)),
    int(os.environ.get("KEYS", 8)),
    int(os.environ.get("TAGS", 8)),
)
EACH = 640 // TAGS
splits = Path(tempfile.mkstemp()[1])
splits.write_text("".join("{t%02d}\n" % tag for tag in range(1, TAGS)))
with Cluster(nodes=3, racks=3, split_keys=splits, memory=f"{MEMORY}MiB") as c:
    splits.unlink()
    r, nodes, value = Conn(c.routers[0], *purger(c)), c.named(role="node"), os.urandom(1 << 20)
    key = lambda tag, number: "{t%02d}%03d" % (tag, number)
    for tag in range(TAGS):
        for number in range(EACH):
            assert retry(r, "SET", key(tag, number), value) == b"OK"
    time.sleep(5)
    for name in nodes:
        evict(c.processes[name]["data_dir"])
        reset_peak(c, name)
    print("MiB resident before:", {name: mem(c, name, "VmRSS") for name in nodes})
    if os.environ.get("CONTROL"):
        assert retry(r, "DELRANGE", "{t", "{u") == b"OK"
    else:
        replies = r.pipe(
            [
                ("DEL", *[key(tag, at + i) for i in range(KEYS)])
                for tag in range(TAGS)
                for at in range(0, EACH, KEYS)
            ]
        )
        print("replies:", {str(reply)[:40] for reply in replies})
    time.sleep(3)
    peaks = {name: mem(c, name) for name in nodes}
    verdict(
        max(peaks.values()) <= MEMORY * 1.1, f"with --memory {MEMORY}MiB the nodes' peaks were {peaks} MiB"
    )
