"""Processes with dates of their own, links that are slow or held, and the manual's payment."""

import asyncio
import contextlib
import multiprocessing
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from typing import Any

from kit import Cluster, Err, now, until
from kit_faults import movable_date

RESERVES = ["reserve:a", "reserve:b", "reserve:c"]


def payment(verb: str = "ADD") -> tuple[object, ...]:
    """Between two of a million customers, and two of the reserves."""
    payer, payee = (f"{{c{random.randrange(10**6)}}}:balance" for _ in range(2))
    one, other = random.sample(RESERVES, 2)
    return ("ATOMIC", "ADJUST", payer, -1, "ADD", payee, 1, verb, one, -1, verb, other, 1)


def await_router(c: Cluster, name: str) -> None:
    def serves() -> bool:
        try:
            return not isinstance(c.conn(c.named(role="router").index(name))("GET", "ready"), Err)
        except OSError:
            return False

    until(serves, 30, name)


def own_date(c: Cluster, name: str, seconds: int = 0) -> Callable[[int], None]:
    """Restarts a process with its date so far ahead. Returns a function that changes by how far."""
    c.stop([name], signal.SIGTERM)
    environment, shift = movable_date(c.scratch / f"{name}.date", seconds)
    c.start(name, env=environment, group=c.processes[name].get("gid"))
    await_router(c, name) if name in c.named(role="router") else time.sleep(1.5)
    return shift


class Links:
    """Restarts these processes so that their links to nodes pass proxies, which lose and reorder nothing."""

    def __init__(self, c: Cluster, names: Iterable[str]) -> None:
        self.slots, names, rules, routes = list(c.processes), list(names), "", []
        self.delays, self.holds = (multiprocessing.Array("d", 64 * 64, lock=False) for _ in range(2))
        for name in names:
            for node in c.named(role="node"):
                port, via = int(c.processes[node]["address"].rsplit(":", 1)[1]), 20_000 + self.way(name, node)
                routes.append((via, port, self.way(name, node), self.way(node, name)))
                rules += f"meta skgid {5000 + self.slots.index(name)} tcp dport {port} redirect to :{via}\n"
        multiprocessing.Process(target=lambda: asyncio.run(self.serve(routes)), daemon=True).start()
        table = "table ip proxies { chain out { type nat hook output priority 0\n%s}\n}\n" % rules
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
        c.prepare_cuts(names)
        for router in c.named(role="router"):
            await_router(c, router)

    def way(self, source: str, sink: str) -> int:
        return 64 * self.slots.index(source) + self.slots.index(sink)

    def delay(self, one: str, other: str, seconds: float) -> None:
        """Each way."""
        self.delays[self.way(one, other)] = self.delays[self.way(other, one)] = seconds

    def hold(self, source: str, sink: str, seconds: float) -> None:
        self.holds[self.way(source, sink)] = now() + seconds

    async def pump(self, way: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def fill() -> None:
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    queue.put_nowait((now() + self.delays[way], data))
            queue.put_nowait((0, b""))

        filling, data = asyncio.create_task(fill()), b"more"
        while data:
            due, data = await queue.get()
            while (left := max(due, self.holds[way]) - now()) > 0:
                await asyncio.sleep(min(left, 0.02))
            if not writer.is_closing():
                writer.write(data)
        writer.close()
        await filling

    async def serve(self, routes: list[tuple[int, int, int, int]]) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)

        async def link(reader: Any, writer: Any, port: int, out: int, back: int) -> None:
            try:
                far = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                writer.close()
                return
            await asyncio.gather(self.pump(out, reader, far[1]), self.pump(back, far[0], writer))

        for via, *route in routes:
            await asyncio.start_server(lambda *ends, route=route: link(*ends, *route), "127.0.0.1", via)
        await asyncio.Event().wait()


def spread_over_sites(c: Cluster, round_trip: float) -> None:
    """Gives each node a site of its own, with one of the routers."""
    nodes, routers = c.named(role="node"), c.named(role="router")
    links = Links(c, nodes + routers)
    for site in zip(nodes, routers):
        for name in site:
            for far in set(nodes) - set(site):
                links.delay(name, far, round_trip / 2)
    time.sleep(2)
