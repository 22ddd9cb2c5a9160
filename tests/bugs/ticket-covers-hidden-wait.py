"""A signature for one source admits no other source, of which `status` and the review said nothing.

Trigger: a node's copy of range 1 can get its data only from S1, where a balance is altered. Operators distrust
S1 and stop it, and `status` no longer shows a wait. The same node's copy of range 2 then waits for S2, which
is sound. `status` shows that one copy, and operators sign for it. Later S1 is started again.
Expected: range 1 waits, and `status` asks again. The bug: it takes S1's image under the old signature, and GET
gives the altered balance. CONTROL=1 signs nothing.
"""

import os
import signal
import time
from typing import Any

from kit import Cluster, isolate, now, until, verdict
from kit_tables import alter

isolate()


with Cluster(
    nodes=4,
    racks=4,
    ranges=16,
    dead_after="5s",
    range_bytes="1MiB",
    memory="128MiB",
    balance_moves_per_minute=0,
) as c:
    r, padding, nodes = c.conn(), os.urandom(8000), c.named(role="node")
    keys = [f"key:{i * 2**28 + 12345:08x}" for i in range(16)]
    voters = {key: set(c.ask("locate", key)["voters"]) for key in keys}
    first, second = next((a, b) for a in keys for b in keys if voters[a] != voters[b])
    (behind, lost), [s1], [s2] = (
        sorted(voters[first] & voters[second]),
        voters[first] - voters[second],
        voters[second] - voters[first],
    )

    def waiting() -> list[Any]:
        return [it["stats"]["single_source"] for it in c.ask("status")["nodes"] if it["name"] == behind]

    def copies() -> int:
        return int((waiting()[0] or [0, 0])[1])

    assert r("SET", first, b"=1000=" + padding) == b"OK"
    # Approvers must find `lost` silent, which they do not under a hold. With no coordinator, no copy moves.
    held = [name for name in nodes if name != lost]
    c.enact("hold", *held, "--for", "10m", allow=os.environ.get("ALLOW", "").split())
    c.stop(c.named(role="coordinator"), signal.SIGTERM)
    c.stop([behind], signal.SIGTERM)
    for key in [first] * 200 + [second] * 200:
        until(lambda: r("SET", key + ":bulk", os.urandom(256 << 10)) == b"OK", 20, "a write")
    c.stop([lost, s1, s2], signal.SIGTERM)
    alter(c.processes[s1]["data_dir"] + "/store", b"=1000=" + padding[:16], b"=9000=")
    for name in s1, behind:
        c.start(name)
    until(lambda: copies() == 1, 40, "the wait for S1")
    c.stop([s1], signal.SIGTERM)
    until(lambda: copies() == 0, 20, "no wait")
    c.start(s2)
    until(lambda: copies() == 1, 40, "the wait for S2")
    print(*[line for line in c.cli("status").stdout.splitlines() if "WAITING" in line], sep="\n")
    if not os.environ.get("CONTROL"):
        print(c.cli("draft", "vouch").stdout)
        c.enact("vouch")
        until(lambda: r("GET", second) is None, 40, "service of range 2")
    time.sleep(5)
    c.start(s1)
    start = now()
    while now() - start < 25:
        reply = r("GET", first)
        if isinstance(reply, bytes):
            verdict(False, f"no one signed for {s1}, and GET -> {reply[:6]!r}")
        time.sleep(0.5)
    verdict(copies() > 0, f"GET -> {reply!r:.40}; {copies()} copies wait")
