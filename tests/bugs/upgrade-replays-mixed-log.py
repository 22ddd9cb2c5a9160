"""A log of every kind of command, which an earlier release wrote, must replay to the same data with no alert.

Promise: An acknowledged write is never lost or altered, and the changelog's steps upgrade an earlier release.
Trigger: no fault. Under the previous release, clients mix writes, ids, watches, transactions, purges and snapshots. All
processes are killed before the next checkpoint, and this release starts on their folders.
Expected: every key, every open snapshot and every repeat gives what it gave, and no copy says that a result differs.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from kit import BIN, Cluster, Conn, Err, isolate, now, verdict
from kit_store import retry
from kit_store_lab import PREVIOUS

isolate()

TAGS = [f"{{{letter}}}" for letter in "abcdef"]
# Earlier releases' copies differ by themselves after a purge beside a lock, so no transaction names the purged tags.
PURGED, LOCKED = TAGS[:2], TAGS[2:]
KEYS = [f"{tag}{number}" for tag in TAGS for number in range(4)]
Words = tuple[object, ...]


def mix(client: Conn, seed: int) -> list[tuple[Words, Any]]:
    """Returns the writes that had ids, with their replies."""
    draw, kept, deadline = random.Random(seed), list[tuple[Words, Any]](), now() + 5
    while now() < deadline:
        tag, number = draw.choice(TAGS), draw.randrange(50)
        key, other = (f"{tag}{place}" for place in draw.sample(range(4), 2))
        payer, payee = (f"{it}0" for it in draw.sample(LOCKED, 2))
        writes: list[Words] = [
            ("SET", key, number),
            ("SET", key, "text", "NX", "GET"),
            ("INCRBY", key, number),
            ("GETDEL", key),
            ("MSETNX", key, number, other, number),
            ("ADJUST", key, -number, "MIN", 0, "SET", other, number),
            ("ATOMIC", "EXISTS", key, "DEL", other),
            ("ATOMIC", "ADJUST", payer, -1, "ADJUST", payee, 1),
        ]
        write, way = draw.choice(writes), draw.randrange(20)
        if way < 5:
            once = ("ONCE", f"{seed}-{draw.getrandbits(64)}", *write)
            reply = client(*once)
            kept += [] if isinstance(reply, Err) else [(once, reply)]
        elif way < 9:
            client.pipe([("WATCH", other), ("GET", other)])
            client.pipe([("MULTI",), write, ("INCR", other), ("EXEC",), ("UNWATCH",)])
        elif way == 9 and tag in PURGED:
            client("DELRANGE", tag, tag + "~")
        else:
            client(*write)
    return kept


def contents(client: Conn, snapshots: list[bytes]) -> list[Any]:
    views: list[Words] = [(), *(("AT", token) for token in snapshots)]
    return [retry(client, *view, "GET", key) for view in views for key in KEYS]


with Cluster(PREVIOUS, nodes=3, racks=3, ranges=2) as c, ThreadPoolExecutor() as pool:
    loads, snapshots = [pool.submit(mix, c.conn(), seed) for seed in range(4)], list[bytes]()
    while len(snapshots) < 3:
        time.sleep(1)
        snapshots.append(retry(c.conn(), "SNAPSHOT", "CREATE"))
    repeats = [repeat for load in loads for repeat in load.result()]
    before = contents(c.conn(), snapshots)
    assert not any(isinstance(value, Err) for value in before), before
    assert len(repeats) > 100 and not c.ask("alerts")

    c.stop(list(c.processes))
    c.bin = BIN
    for name in c.processes:
        c.start(name)
    time.sleep(2)
    conn = c.conn()
    changed = sum(old != new for old, new in zip(before, contents(conn, snapshots), strict=True))
    wrong = sum(retry(conn, *once) != reply for once, reply in repeats)
    time.sleep(3)
    alerts = [(alert["kind"], alert["detail"]) for alert in c.ask("alerts")]
    verdict(
        not (changed or wrong or alerts),
        f"{changed} values and {wrong} of {len(repeats)} repeats have changed, with the alerts {alerts}",
    )
