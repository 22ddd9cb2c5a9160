"""No backup can be taken beside payments across tags, once a round trip between the nodes takes 80 ms.

Promise: The cluster serves as usual while a backup is taken, and elections, moves and under two minutes of errors do
not stop one. The manual sets no limit on the distance between sites.
Trigger: every link to a node takes 40 ms each way. Clients make about 60 payments a second, and none of them fails.
Expected: `backup create` succeeds. It takes under 2 s beside the same writes within tags.
Happens: it finds no moment, and after two minutes exits 1. This script waits for WAIT=60. Committed transactions
must all end within 150 ms, or at the last try 230 ms, and that takes more round trips than fit.
CONTROL=1: each payment stays within one tag.
"""

import os
import random
import subprocess
import threading
import time

from kit import Cluster, Err, isolate, now, verdict
from kit_restore_lab import delay_links

isolate()
SECONDS = float(os.environ.get("WAIT", 60))

with Cluster(nodes=3, racks=3, ranges=4, memory="256MiB", dead_after="1m") as c:
    delay_links(c).value = 0.04
    stop, replies = threading.Event(), []

    def pay() -> None:
        client = c.conn()
        while not stop.wait(random.random() / 10):
            payer, payee = random.sample(range(100_000), 2)
            payee = payer if os.environ.get("CONTROL") else payee
            replies.append(client("ATOMIC", "ADD", f"{{{payer}}}:out", 1, "ADD", f"{{{payee}}}:in", 1))

    payers = [threading.Thread(target=pay, daemon=True) for _ in range(32)]
    for payer in payers:
        payer.start()
    time.sleep(3)
    began, failure = now(), ""
    try:
        done = c.cli("backup", "create", "--to", c.scratch / "monday", timeout=SECONDS)
        failure = done.stderr.strip() if done.returncode else ""
    except subprocess.TimeoutExpired:
        failure = "it has no snapshot yet" if not (c.scratch / "monday/plan").exists() else "it has not ended"
    took = now() - began
    stop.set()
    for payer in payers:
        payer.join()
    print(f"{sum(isinstance(reply, Err) for reply in replies)} of {len(replies)} payments failed")
    verdict(not failure, f"the backup, after {took:.1f} s: {failure or 'done'}")
