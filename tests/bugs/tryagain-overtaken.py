"""After a TRYAGAIN, "the tag's commands that were queued behind it get TRYAGAIN too", so a pipeline takes
effect in order within a tag.

Trigger: a range is without a majority for 5 s, while a pipeline for one tag waits at the router. watch: SET,
GET, SET; and 1.5 s later, with those unanswered, WATCH / MULTI / SET / EXEC. large: eight SETs of 1 MiB,
written in one piece. deep:  6,000 small SETs, written in one piece.
Expected: once one of the tag's writes has got TRYAGAIN, none takes effect that had been sent seconds before
that reply. Happens: earlier writes get TRYAGAIN, and later ones are applied. A client that sends the first
again, as the manual says, has them applied out of order, and one that also resends those behind it has them
applied twice.
CONTROL=1: the outage lasts until all have been answered.
"""

import itertools
import os
import signal
import threading
import time
from typing import Any

from kit import Cluster, Err, enc, isolate, now, until, verdict

isolate()

control, broken = os.environ.get("CONTROL") == "1", []
with Cluster(nodes=3, racks=3, ranges=1, dead_after="120s") as c:

    def case(name: str, first: Any, later: Any = ()) -> Any:
        r, sent, commands = c.conn(), [], [*first, *later]
        until(
            lambda: r("SET", "warm", 1) == b"OK" and not c.ask("status")["under_replicated"],
            30,
            "a whole cluster",
        )
        c.send(nodes, signal.SIGSTOP)
        time.sleep(1.5)
        began = now()

        def write() -> None:
            r.socket.sendall(b"".join(enc(*it) for it in first))
            if later:
                time.sleep(1.5)
                r.socket.sendall(b"".join(enc(*it) for it in later))
            sent.append(now() - began)

        writer = threading.Thread(target=write)
        writer.start()
        if not control:
            threading.Timer(3.7, c.send, (nodes, signal.SIGCONT)).start()
        replies = [(r.read(), now() - began) for _ in commands]
        time.sleep(max(0, began + 4 - now()))
        c.send(nodes, signal.SIGCONT)
        writer.join()
        kinds = [
            it[:8] if isinstance(it, Err) else "aborted" if it is None else "ok"
            for (it, _), words in zip(replies, commands)
            if words[0] in ("SET", "EXEC") and it != b"QUEUED"
        ]
        print(
            f"{name}: all sent by {sent[0]:.2f} s, first reply at {replies[0][1]:.2f} s, last at {replies[-1][1]:.2f} s; writes:",
            [(kind, len(list(group))) for kind, group in itertools.groupby(kinds)],
            flush=True,
        )
        if sent[0] < replies[0][1] - 1 and "TRYAGAIN" in kinds and "ok" in kinds[kinds.index("TRYAGAIN") :]:
            broken.append(name)

    nodes = c.named(role="node")
    for _ in range(2):
        case(
            "watch",
            [("SET", "{w}a", 1), ("GET", "{w}b"), ("SET", "{w}b", 2)],
            [("WATCH", "{w}b"), ("MULTI",), ("SET", "{w}b", 3), ("EXEC",)],
        )
        case("large", [("SET", "{l}k", str(n) * (1 << 20)) for n in range(8)])
        case("deep", [("SET", "{d}k", n) for n in range(6000)])
    verdict(not broken, f"writes that were queued behind a TRYAGAIN took effect in: {broken}")
