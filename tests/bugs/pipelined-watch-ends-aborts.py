"""The same commands abort until `UNWATCH` or a `WATCH` on that tag, and one pipelined behind the `EXEC` does not count.

Trigger: a watched transaction that only reads gets TRYAGAIN, with a `WATCH` on its tag pipelined behind it.
Another client writes the first watched key, and the same commands are sent four times.
Got: nil, EXECABORT, and then they run. CONTROL=1 pipelines no `WATCH`.
"""

import os
import signal
import time

from kit import Cluster, Err, enc, isolate, until, verdict

isolate()
CHECK: list[tuple[object, ...]] = [("MULTI",), ("GET", "{a}limit"), ("EXEC",)]
BEHIND: list[tuple[object, ...]] = [] if os.environ.get("CONTROL") else [("WATCH", "{a}other")]

with Cluster(nodes=3, racks=3, ranges=1, dead_after="10m") as c:
    first, second, nodes = c.conn(), c.conn(), c.named(role="node")
    until(lambda: first("SET", "{a}balance", 100) == b"OK", 20, "the range serves")
    assert first("WATCH", "{a}balance") == b"OK"
    c.send(nodes, signal.SIGSTOP)
    first.socket.sendall(b"".join(enc(*words) for words in CHECK))
    time.sleep(2.8)
    first.socket.sendall(b"".join(enc(*words) for words in BEHIND))
    refusal = [first.read() for _ in CHECK][-1]
    c.send(nodes, signal.SIGCONT)
    assert isinstance(refusal, Err) and refusal.startswith("TRYAGAIN"), refusal
    assert all(first.read() == b"OK" for _ in BEHIND)
    until(lambda: second("SET", "{a}balance", 0) == b"OK", 30, "the other's write")
    time.sleep(0.2)
    replies = [first.pipe(CHECK)[-1] for _ in range(4)]
    verdict(
        not any(isinstance(it, list) for it in replies), f"the repeats got {[str(it)[:9] for it in replies]}"
    )
