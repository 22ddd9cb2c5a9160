#!/usr/bin/env python3
"""The background of a full-size run: two recorders on each machine, and a barrier on the last."""

import asyncio
import contextlib
import json
import math
import random
import select
import socket
import struct
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PROBE_PORT, BARRIER_PORT, PROBES_A_SECOND = 10_000, 10_001, 50
# Whether it is an echo, when it was sent, and the machine that it comes from.
PROBE = struct.Struct("?dH")
# How the names of threads begin that are recorded one by one.
LOOPS = ("approver", "clients", "forwarder")
# Times are counted in steps of this ratio.
STEP = 1.05


@dataclass(frozen=True)
class Layout:
    prefix: str
    racks: int = 30
    # Machines in a rack, and nodes on a machine.
    per_rack: int = 5
    per_machine: int = 3
    routers: int = 30
    controls: int = 6
    ranges: int = 180_000
    keys: int = 20_000_000
    # Of transfers. Each generator keeps books of its own, with 32 bytes for each.
    accounts: int = 4_000_000

    @staticmethod
    def of(kit: Path) -> "Layout":
        return Layout(**json.loads((kit / "layout.json").read_text()))

    def name(self, machine: int) -> str:
        return f"{self.prefix}{machine}"

    @property
    def is_rehearsal(self) -> bool:
        return self.prefix.startswith("127.")

    @property
    def node_machines(self) -> range:
        return range(self.racks * self.per_rack)

    @property
    def router_machines(self) -> range:
        return range(self.node_machines.stop, self.node_machines.stop + self.routers)

    @property
    def control_machines(self) -> range:
        return range(self.router_machines.stop, self.router_machines.stop + self.controls)

    @property
    def feeders(self) -> dict[int, str]:
        """One for each control machine but the approvers' four and the last two."""
        return {machine: f"feeder{n}" for n, machine in enumerate(self.control_machines[4:-2], 1)}

    @property
    def machines(self) -> range:
        return range(self.control_machines.stop)

    def role(self, machine: int) -> str:
        if machine in self.node_machines:
            return "node"
        return "router" if machine in self.router_machines else "control"


def step_of(micros: float) -> int:
    return math.ceil(math.log(max(1, micros), STEP))


def append(work: Path, kind: str, record: Json) -> None:
    with (work / "records").open("a") as file:
        file.write(json.dumps({"k": kind, "t": round(time.time(), 3)} | record, separators=(",", ":")) + "\n")


def read(path: str | Path) -> str:
    with contextlib.suppress(OSError):
        return Path(path).read_text(errors="replace")
    return ""


def counters() -> dict[tuple[str, ...], int]:
    """Every count of this machine, by a path of names."""
    found: dict[tuple[str, ...], int] = {
        ("cpu", str(place)): int(ticks) for place, ticks in enumerate(read("/proc/stat").split()[1:9])
    }
    for row in (line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:]):
        for name, place in {"in": 2, "out": 10, "bytes": 9}.items():
            found["net", f"{row[0]}.{name}"] = int(row[place])
    for pid in (path.name for path in Path("/proc").iterdir() if path.name.isdigit()):
        name, _, rest = read(f"/proc/{pid}/stat").partition("(")[2].rpartition(")")
        if not (fields := rest.split()):
            continue
        if name in ("countersign", "generator"):
            name = "".join(read(f"/proc/{pid}/cmdline").split("\0")[1:2])
        threads = Path("/proc", pid, "task").glob("*") if name in ("approver", "router") else ()
        named = ((it.name, read(it / "comm").strip()) for it in threads)
        loops = {thread: loop for thread, comm in named for loop in LOOPS if comm.startswith(loop)}
        for thread, loop in (loops | ({pid: name} if name in ("node", "approver") else {})).items():
            times = read(f"/proc/{pid}/task/{thread}/schedstat").split()
            for group, ns in zip(("run_ms", "wait_ms"), times, strict=False):
                found[group, f"{loop}.{thread}"] = int(ns) // 10**6
        name = "kernel" if fields[1] == "2" else name or "ending"
        found["user", name, pid], found["system", name, pid] = int(fields[11]), int(fields[12])
    return found


def machine(work: Path) -> None:
    """Each second: how much each count has grown."""
    before, then = counters(), time.time()
    while True:
        time.sleep(1 - time.time() % 1)
        now, after = time.time(), counters()
        grown: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for key, count in after.items():
            if count > before.get(key, 0):
                grown[key[0]][key[1]] += count - before.get(key, 0)
        append(work, "machine", {"t": round(now, 3), "dt": round(now - then, 3), **grown})
        before, then = after, now


def network(work: Path, layout: Layout, own: int) -> None:
    """Each second: bare round trips to machines drawn at random, and when one with no node was heard."""
    peers = [(socket.gethostbyname(layout.name(number)), PROBE_PORT) for number in layout.machines]
    link, address, heard = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), peers.pop(own), 0.0
    link.bind(address if layout.is_rehearsal else ("", PROBE_PORT))
    while True:
        trips: Counter[int] = Counter()
        for _ in range(PROBES_A_SECOND):
            with contextlib.suppress(OSError):
                link.sendto(PROBE.pack(False, time.monotonic(), own), random.choice(peers))
            until = time.monotonic() + 1 / PROBES_A_SECOND
            while select.select([link], [], [], max(0, until - time.monotonic()))[0]:
                packet, peer = link.recvfrom(PROBE.size)
                is_echo, sent, sender = PROBE.unpack(packet)
                if sender not in layout.node_machines:
                    heard = time.time()
                if is_echo:
                    trips[step_of((time.monotonic() - sent) * 1e6)] += 1
                else:
                    with contextlib.suppress(OSError):
                        link.sendto(PROBE.pack(True, sent, own), peer)
        append(work, "network", {"trips": trips, "heard": round(heard, 3)})


async def barrier() -> None:
    """Tells the machines that meet under a name one time, and the sums of their counts.

    It answers once all have come, or `patience` seconds after nine tenths have.
    """
    meetings: dict[str, tuple[set[int], Counter[str], asyncio.Future[Json]]] = {}

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        ask, loop = json.loads(await reader.readline()), asyncio.get_running_loop()
        came, sums, answer = meetings.setdefault(ask["name"], (set(), Counter(), loop.create_future()))

        def release() -> None:
            if not answer.done():
                answer.set_result({"t": time.time(), "sums": sums, "missing": ask["expected"] - len(came)})

        came.add(ask["machine"])
        sums.update(ask["counts"])
        if len(came) >= 0.9 * ask["expected"]:
            loop.call_later(0 if len(came) >= ask["expected"] else ask["patience"], release)
        writer.write(json.dumps(await asyncio.shield(answer)).encode() + b"\n")
        writer.close()

    await (await asyncio.start_server(serve, "0.0.0.0", BARRIER_PORT, backlog=1024)).serve_forever()


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["machine", work]:
            machine(Path(work))
        case ["network", work, kit, own]:
            network(Path(work), Layout.of(Path(kit)), int(own))
        case ["barrier"]:
            asyncio.run(barrier())
        case _:
            sys.exit("drive.py starts this")
