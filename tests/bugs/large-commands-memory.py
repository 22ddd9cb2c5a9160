"""A node stays within a tenth of its --memory, from 128 MiB up.

Trigger: eight clients each write and read 7 MiB at a time, with MSET and MGET, in a range of their own.
Expected: no node of --memory 128MiB passes 140 MiB.
Got: nodes pass it. Such entries go to the store as missed entries, in rows that are buffered, written and
merged whole.
CONTROL=1 sends the same values one to a command.
"""

import os
import tempfile
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, isolate, verdict
from kit_store import mem, retry

isolate()

MEMORY, CLIENTS, VALUES = 128, 8, 7
EACH = 1 if os.environ.get("CONTROL") else VALUES
value = os.urandom(1 << 20)


def load(c: Cluster, tag: int) -> None:
    r, keys = c.conn(), [f"{{t{tag}}}{number}" for number in range(VALUES)]
    for _ in range(4):
        for at in range(0, VALUES, EACH):
            some = keys[at : at + EACH]
            assert retry(r, "MSET", *[word for key in some for word in (key, value)]) == b"OK"
            assert retry(r, "MGET", *some) == [value] * EACH


with tempfile.NamedTemporaryFile("w") as splits:
    print(*[f"{{t{tag}}}" for tag in range(1, CLIENTS)], sep="\n", file=splits, flush=True)
    with Cluster(nodes=3, racks=3, split_keys=splits.name, memory=f"{MEMORY}MiB") as c:
        with ThreadPoolExecutor(CLIENTS) as pool:
            list(pool.map(load, [c] * CLIENTS, range(CLIENTS)))
        peaks = {name: mem(c, name) for name in c.named(role="node")}
        verdict(
            max(peaks.values()) <= MEMORY * 1.1,
            f"with --memory {MEMORY}MiB the nodes' peaks were {peaks} MiB",
        )
