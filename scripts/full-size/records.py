"""The packs of a full-size run, read back, and the sums over them that the tables need."""

import itertools
import json
import lzma
import re
import tarfile
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from statistics import median
from typing import Any

from machine import quantiles
from record import Json, Layout

PRODUCT = ("node", "router", "approver", "coordinator", "skeleton")
# The fields of /proc/stat that count as busy, and some others.
BUSY, IDLE, DISK, STOLEN = "01256", "3", "4", "7"
SCALES = {"cpu": 100, "user": 100, "system": 100, "run_ms": 1000, "wait_ms": 1000, "net": 1}

Usage = defaultdict[tuple[str, str], float]
Span = tuple[float, float]


def add(counts: Iterable[Mapping[Any, int]]) -> Counter[Any]:
    total = Counter[Any]()
    for each in counts:
        total.update(each)
    return total


def spread(values: Iterable[float], digits: int = 1) -> str:
    """Half, nine tenths and the last."""
    ordered = sorted(values)
    places = (min(len(ordered) - 1, int(len(ordered) * share)) for share in (0.5, 0.9, 1))
    return "/".join(f"{ordered[place]:.{digits}f}" for place in places if ordered)


def cores(usage: Usage, *names: str) -> float:
    return sum(usage[mode, name] for mode in ("user", "system") for name in names)


def share(usage: Usage, used: float) -> str:
    return f"{used / (sum(usage['cpu', place] for place in '01234567') or 1):.0%}"


class Records:
    def __init__(self, fetched: Path, kit: Path, device: str, tunnel: list[str]) -> None:
        self.kit, self.device, self.tunnel, self.it = kit, device, tunnel, Layout.of(kit)
        self.all: defaultdict[str, list[Json]] = defaultdict(list)
        self.seconds: defaultdict[tuple[str, int], dict[int, Json]] = defaultdict(dict)
        paths = fetched.rglob("records.*.xz")
        packs = {(int(re.findall(r"\d+", str(path.parent))[-1]), path.name): path for path in paths}
        for (machine, _), path in packs.items():
            for record in map(json.loads, lzma.decompress(path.read_bytes()).splitlines()):
                record["m"] = machine
                if record["k"] in ("machine", "network"):
                    self.seconds[record["k"], machine][round(record["t"])] = record
                else:
                    self.all[record["k"]].append(record)
        windows = {each["name"]: each for each in self.all["window"]}
        self.windows = sorted(windows.values(), key=lambda each: each["start"])

    def named(self, kind: str, name: str) -> list[Json]:
        return [each for each in self.all[kind] if each["name"] == name]

    def samples(self, kind: str, machine: int, span: Span) -> list[Json]:
        seconds = self.seconds[kind, machine]
        return [seconds[at] for at in range(int(span[0]) + 1, int(span[1]) + 1) if at in seconds]

    def latencies(
        self, kind: str, name: str, span: Span = (0, 1e18), ways: tuple[str, ...] = ("reads", "writes")
    ) -> tuple[Counter[str], int]:
        """Counts of times by their steps, and how many requests failed."""
        every = (pair for each in self.named(kind, name) for pair in each["intervals"].items())
        intervals = [it for at, it in every if span[0] <= int(at) / 1000 < span[1]]
        return add(it[way] for it in intervals for way in ways), sum(it["errors"] for it in intervals)

    def bare(self, machines: Iterable[int], span: Span) -> str:
        return quantiles(add(each["trips"] for m in machines for each in self.samples("network", m, span)))

    def usage(self, machines: Iterable[int], span: Span) -> Usage:
        """Counts for each second, summed over the machines. CPU is in cores."""
        total: Usage = defaultdict(float)
        for machine in machines:
            samples = self.samples("machine", machine, span)
            seconds = sum(each["dt"] for each in samples)
            for each, (group, scale) in itertools.product(samples, SCALES.items()):
                for key, count in each.get(group, {}).items():
                    total[group, key] += count / scale / seconds
        return total

    def shares(self, machines: Iterable[int], span: Span) -> str:
        it = self.usage(machines, span)
        parts = {
            "computing": sum(it["user", name] for name in PRODUCT),
            "its kernel time": sum(it["system", name] for name in PRODUCT),
            "tunnels and kernel threads": cores(it, "kernel", *self.tunnel),
            "generator": cores(it, "bench"),
        }
        parts["other"] = sum(it["cpu", place] for place in BUSY) - sum(parts.values())
        parts |= {"disk": it["cpu", DISK], "stolen": it["cpu", STOLEN], "idle": it["cpu", IDLE]}
        return ", ".join(f"{name} {share(it, used)}" for name, used in parts.items() if used)

    def loops(self, machines: Iterable[int], role: str, span: Span) -> str:
        """How much of the time the role's loops ran, and waited for a core."""
        usages = [self.usage([machine], span) for machine in machines]
        if role == "router":
            threads = (self.loops(machines, loop, span) for loop in ("clients", "forwarder"))
            return "; ".join(
                (f"routers take {spread((cores(it, role) for it in usages), 2)} cores", *threads)
            )
        ran, waited = (
            spread((n for it in usages for (kind, key), n in it.items() if kind == group and role in key), 2)
            for group in ("run_ms", "wait_ms")
        )
        return f"{role} loops run {ran}, and wait for a core {waited}"

    def describe(self, machine: int, span: Span) -> str:
        it, speeds = self.usage([machine], span), {each["m"]: each["seconds"] for each in self.all["speed"]}
        return (
            f"machine {machine}: stolen {share(it, it['cpu', STOLEN])}, idle {share(it, it['cpu', IDLE])}, "
            f"{it['net', self.device + '.out'] / 1000:.0f}k packets, bare {self.bare([machine], span)}, "
            f"slowness {speeds[machine] / median(speeds.values()):.1f}"
        )

    def hosts(self, build: str) -> dict[str, int]:
        """The machine of each process."""
        with tarfile.open(self.kit / build / "bed.tgz") as pack:
            file = pack.extractfile("bed/hosts.toml")
            assert file
            processes = tomllib.load(file)["process"]
        return {each["name"]: int(each["host"].removeprefix(self.it.prefix)) for each in processes}

    def links(self, name: str, rate: float) -> str:
        """An operation's packets with data + its bare acknowledgments, by the roles at a link's ends."""
        sums: defaultdict[str, list[float]] = defaultdict(lambda: [0, 0])
        for each in self.named("links", name):
            for role, (segments, with_data) in each["to"].items():
                ends = sorted((self.it.role(each["m"]), role))
                kind = "control" if "control" in ends else "-".join(ends)
                sums[kind][0] += with_data / each["seconds"] / rate
                sums[kind][1] += (segments - with_data) / each["seconds"] / rate
        return ", ".join(f"{kind} {data:.2f}+{bare:.2f}" for kind, (data, bare) in sorted(sums.items()))
