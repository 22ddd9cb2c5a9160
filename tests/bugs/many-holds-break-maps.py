"""The guide's maintenance holds may be used any number of times, processes restart, and no honest one is
accused.

Trigger: the charter has the design's 450 nodes, and operators hold nodes for maintenance and release them, as
the guide says. Each amendment is kept as its difference from the one before, and all of them are decoded
within a fixed 8 MiB. That is about 55,000 changed members: about 47 rounds of maintenance, rack by rack, or
60 holds of all nodes with their releases. The script does the second, to be quick. Only 3 of the nodes run.
The other 447 are drained and hold nothing.
Expected: operators can go on drafting, a restarted router or coordinator gets the map, and there is no
accusation.
Got: after the 120th no process can open a map again, its own or another's. `draft` and `can-stop` fail,
restarted routers and coordinators stay at block 0, and every approver is accused of `uncertified-chain`.
CONTROL=1 makes as many amendments, each of which holds one node.
"""

import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from kit import Cluster, isolate, now, until, verdict

isolate()

with Cluster(nodes=3, racks=3, ranges=3, routers=2, dead_after="1h", balance_moves_per_minute=0) as c:
    allow: list[str] = []

    def enact(*change: object) -> Any:
        while True:
            try:
                return c.enact(*change, allow=allow)
            except RuntimeError as error:
                words = str(error).split()
                slips = {
                    word.strip("`;,.")
                    for before, word in itertools.pairwise(words)
                    if before.endswith("--allow")
                }
                if not slips - set(allow):
                    raise
                allow.extend(slips - set(allow))

    def enrol(i: int) -> Any:
        done = c.cli(
            "enrol",
            "node",
            f"n{i + 1}",
            "--key",
            c.scratch / f"n{i + 1}.key",
            "--rack",
            f"r{i % 30 + 1}",
            "--address",
            f"127.0.0.1:{20000 + i}",
        )
        assert done.returncode == 0, done.stderr
        return done.stdout

    assert c.conn()("SET", "k", "v") == b"OK"
    (c.scratch / "more.toml").write_text("\n".join(ThreadPoolExecutor(4).map(enrol, range(3, 450))))
    nodes = [f"n{i + 1}" for i in range(450)]
    enact("add", c.scratch / "more.toml")
    enact("drain", *nodes[3:])
    problems, start = [], now()
    for count in range(1, 131):
        try:
            enact(
                "hold",
                *(nodes[:1] if os.environ.get("CONTROL") else nodes),
                "--for",
                "2h" if count % 2 else "0s",
            )
        except RuntimeError as error:
            problems.append(f"hold {count} failed: {str(error)[:600]}")
            break
    print(f"{count} holds and releases in {now() - start:.0f} s", flush=True)
    time.sleep(12)
    for words in ("draft", "hold", "n1", "--for", "1h"), ("can-stop", "router2"), ("audit",), ("status",):
        done = c.cli(*words, timeout=150)
        print(words, done.returncode, done.stderr[-600:], flush=True)
        if done.returncode:
            problems.append(f"`{words[0]}` fails")

    def are_current() -> bool:
        time.sleep(0.5)
        status = c.ask("status")
        return all(
            it["live"] and it["log_height"] >= height for it in status["others"] if it["name"] in restarted
        )

    restarted, height = ["router2", "c2"], c.ask("status")["log_height"]
    c.stop(restarted, signal.SIGTERM)
    for name in restarted:
        c.start(name)
    time.sleep(3)
    try:
        until(are_current, 15, "maps")
    except TimeoutError:
        problems.append("a restarted router and coordinator stay at block 0")
    problems += [
        f"{it['kind']} against {it['culprit']}: {it['detail']}" for it in c.ask("alerts") if it["accusation"]
    ]
    verdict(not problems, "\n".join(problems) or "all works")
