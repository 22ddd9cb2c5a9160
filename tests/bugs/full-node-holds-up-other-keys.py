"""Promise: a node that has all that it can take delays only the requests that need it.

One user floods one tag, whose three nodes share a core. The same user writes short pipelines to keys of other nodes, through
the same thread of the same router.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kit import Conn, Err, isolate, now, verdict
from kit_load import SERVERS, Lab, Load

isolate()


def pin(c: Lab, names: set[str], cores: list[int]) -> None:
    for name in names:
        for thread in Path(f"/proc/{c.processes[name]['pid']}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores)


def write(conn: Conn, keys: list[str], end: float) -> list[float]:
    """How long each pipeline took, in ms. One that fails counts as 10 s."""
    times = []
    while (began := now()) < end:
        replies = conn.pipe([("SET", key, "v" * 256) for key in keys])
        times.append(10_000 if any(isinstance(it, Err) for it in replies) else 1000 * (now() - began))
        time.sleep(0.004)
    return times


def p99_ms(conns: list[Conn], start: str, seconds: int) -> float:
    end = now() + seconds
    with ThreadPoolExecutor(len(conns)) as pool:
        keys = lambda number: [f"{start}:{number}:{at}" for at in range(16)]
        runs = [pool.submit(write, conn, keys(number), end) for number, conn in enumerate(conns)]
        times = sorted(ms for run in runs for ms in run.result())
    p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
    print(f"{len(times)} pipelines, p50 {p50:.1f} ms, p99 {p99:.1f} ms")
    return p99


with Lab(nodes=12, racks=3, routers=1) as c:
    argv = c.processes["router1"]["argv"]
    argv += ["--threads", "1"]
    c.stop(["router1"])
    c.restart(["router1"])
    time.sleep(2)
    full = set(c.ask("locate", "{id:00000000:0000000000}")["voters"])
    starts = (f"key:{(part << 32) // 48:08x}" for part in range(48))
    start = next(it for it in starts if not full & set(c.ask("locate", it)["voters"]))
    pin(c, full, SERVERS[:1])
    pin(c, {"router1"}, SERVERS[1:2])
    pin(c, set(c.named(role="node")) - full, SERVERS[2:])
    conns = [c.conn() for _ in range(4)]
    calm_ms = p99_ms(conns, start, 4)
    flags = os.environ.get("FLOOD", "--connections 1000 --pipeline 64 --rate 150000")
    flood = Load(c, f"--workload postings --distribution hot --reads 0 --threads 1 {flags}", 7)
    flood.wait_until(2)
    beside_ms = p99_ms(conns, start, 5)
    print("the flood:", flood.end().figures(2))
    verdict(beside_ms < 100, f"other keys' p99 went from {calm_ms:.1f} ms to {beside_ms:.1f}")
