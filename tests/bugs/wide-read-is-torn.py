"""A command on named keys is atomic or refused (docs/use/commands.md).

Trigger: one MGET sums 1,001 accounts while transfers run between the first and the last.
Got: wrong totals, with no error. The way round that the error names must give the right one.
"""

import threading

from kit import Cluster, Err, isolate, verdict
from kit_operators import patiently

isolate()
KEYS = [f"{{{number:04}}}" for number in range(1001)]

with Cluster(nodes=3, racks=3, ranges=1) as c:
    assert patiently(c, 20, "SET", KEYS[0], 0) == b"OK"
    payer, reader, done = c.conn(), c.conn(), threading.Event()

    def pay() -> None:
        while not done.is_set():
            payer("ATOMIC", "ADD", KEYS[0], -1, "ADD", KEYS[-1], 1)

    paying = threading.Thread(target=pay, daemon=True)
    paying.start()
    replies = [reader("MGET", *KEYS) for _ in range(20)]
    token = patiently(c, 20, "SNAPSHOT", "CREATE")
    replies.append(patiently(c, 20, "AT", token, "MGET", *KEYS))
    done.set()
    paying.join()
    refused = [it for it in replies[:-1] if isinstance(it, Err) and "SNAPSHOT CREATE" in it]
    totals = [sum(int(value or 0) for value in it) for it in replies if isinstance(it, list)]
    verdict(
        not any(totals) and len(refused) + len(totals) == len(replies),
        f"{len(refused)} refused, and the totals are {totals}",
    )
