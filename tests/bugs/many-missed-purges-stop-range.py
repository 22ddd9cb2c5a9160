"""A voter that has missed over 131,072 purges cannot stand in for one that fails while it catches up.

Promise: A voter that was away fetches the entries that it missed, for which one source is enough
(docs/operate/outages.md). Two sound copies of three serve.
Trigger: a node is stopped while a client sends 170,000 small `DELRANGE`s to one range. Just after it has returned and met
both peers, one of them is killed.
Expected: the node catches up from the other, and the range serves.
Happens: the range stays stopped. Each purge weighs `PREVIEW_LINK_BYTES`, so the preview uses up `MAX_PREVIEW_LINKS`
before it reaches the dead voter's claim, and the copy may apply nothing.
CONTROL=1 sends 100,000.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from kit import Cluster, Conn, Err, isolate, now, until, verdict
from kit_store import problems, purger, retry

isolate()

PURGES, CLIENTS = int(os.environ.get("PURGES", 100_000 if os.environ.get("CONTROL") else 170_000)), 40

with Cluster(nodes=3, racks=3, ranges=1, memory="256MiB", dead_after="10m", range_ops_per_s=10**8) as c:
    login, client = purger(c), c.conn()
    assert retry(client, "SET", "balance", 100) == b"OK"
    c.stop(["n3"], signal.SIGTERM)

    def purge(number: int) -> None:
        conn = Conn(c.routers[0], *login)
        for at in range(PURGES // CLIENTS):
            assert retry(conn, "DELRANGE", f"{{{number}.{at}}}a", f"{{{number}.{at}}}z") == b"OK"

    start = now()
    with ThreadPoolExecutor(CLIENTS) as pool:
        list(pool.map(purge, range(CLIENTS)))
    print(f"the purges took {now() - start:.0f} s", flush=True)

    backs = lambda: open(c.processes["n2"]["log"]).read().count("a peer is back")
    before = backs()
    c.start("n3")
    until(lambda: backs() > before, 20, "the meeting")
    time.sleep(0.2)
    c.stop(["n2"])
    start = now()
    reply = retry(client, "SET", "balance", 101, secs=30)
    verdict(
        not isinstance(reply, Err),
        f"SET got {reply!r:.90} after {now() - start:.0f} s; health: {problems(c)}",
    )
