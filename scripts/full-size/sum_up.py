#!/usr/bin/env python3
"""Sums up what `step pack` has left. FOLDER has a folder for each machine, with its packs inside."""

import argparse
import itertools
import json
import tarfile
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from sample import STEP, Json

KINDS = ("machine", "network", "status", "trial", "logs", "outs")


class Run:
    def __init__(self, folder: Path, device: str | None) -> None:
        self.device = device
        # By kind, and then by machine.
        self.records: dict[str, dict[str, list[Json]]] = {kind: defaultdict(list) for kind in KINDS}
        # A pack may have been fetched more than once.
        packs = {(path.parent.name, path.name): path for path in folder.rglob("lot-*.tgz")}
        for (machine, _), path in sorted(packs.items()):
            with tarfile.open(path) as pack:
                for member in pack:
                    if (kind := Path(member.name).name) in KINDS and (file := pack.extractfile(member)):
                        self.records[kind][machine] += map(json.loads, file)

    def all(self, kind: str) -> list[Json]:
        return [record for records in self.records[kind].values() for record in records]

    def trials(self) -> dict[str, list[Json]]:
        """Each has a part from every generator."""
        found = defaultdict(list)
        for part in sorted(self.all("trial"), key=lambda part: part["t"]):
            found[part["name"]].append(part)
        return found


def within(records: Iterable[Json], start: float, end: float) -> list[Json]:
    return [record for record in records if start <= record["t"] <= end]


def quantiles_ms(records: Iterable[Json], field: str) -> str:
    counts = Counter[int]()
    for record in records:
        counts.update({int(step): count for step, count in record[field].items()})
    steps = sorted(counts)
    reached = list(zip(steps, itertools.accumulate(counts[step] for step in steps), strict=True))
    found = (
        next((step for step, count in reached if count >= share * counts.total()), 0)
        for share in (0.5, 0.99, 1)
    )
    return "/".join(f"{STEP**step / 1000:.1f}" for step in found)


def print_machines(run: Run, start: float, end: float, rate: float) -> None:
    roles: dict[str, list[tuple[str, list[Json]]]] = defaultdict(list)
    for name, records in run.records["machine"].items():
        if len(samples := [each for each in within(records, start, end) if "role" in each]) > 1:
            roles[samples[0]["role"]].append((name, samples))
    all_cores = all_packets = 0.0
    for role, machines in sorted(roles.items()):
        cores, stolen, mb, trips, routed = [], [], [], [], Counter[str]()
        for name, samples in machines:
            first, last = samples[0], samples[-1]
            seconds, pairs = last["t"] - first["t"], zip(first["processes"], last["processes"], strict=True)
            cores += [(after["cpu_s"] - before["cpu_s"]) / seconds for before, after in pairs]
            mb += [process["mb"] for process in last["processes"]]
            stolen.append((last["cpu"][7] - first["cpu"][7]) / (sum(last["cpu"]) - sum(first["cpu"])))
            sent = {
                device: count - first["packets"].get(device, 0) for device, count in last["packets"].items()
            }
            all_packets += (sent[run.device] if run.device else max((sent | {"lo": 0}).values())) / seconds
            trips += within(run.records["network"][name], start, end)
            if counts := [each["router"] for each in samples if "router" in each]:
                routed += Counter(counts[-1]) - Counter(counts[0])
        all_cores += sum(cores)
        print(
            f"  {role}s: {sum(cores):.1f} cores; at most {max(cores):.2f} each, {max(mb)} MB,",
            f"{max(stolen):.0%} stolen; bare network {quantiles_ms(trips, 'trips')}",
            dict(routed) or "",
        )
    print(f"  an operation: {all_cores * 1e6 / rate:.0f} us, {all_packets / rate:.2f} packets")


def print_states(run: Run, start: float, end: float) -> None:
    if answers := [each for each in within(run.all("status"), start, end) if "failed" not in each]:
        fields = ("suspect", "dead", "slow", "under_replicated", "without_majority", "moves_open", "took_s")
        most = {field: max(each.get(field, 0) for each in answers) for field in fields}
        before, after = answers[0]["elections"], answers[-1]["elections"]
        elections = sum(after[node] - before[node] for node in before.keys() & after.keys())
        print(f"  {elections} elections; at most", {field: value for field, value in most.items() if value})
    outs = Counter(peer for each in run.all("outs") for at, peer in each["outs"] if start <= at <= end)
    print(f"  {len(outs)} nodes were left out, {outs.total()} times in all", dict(outs.most_common(4)) or "")


def loads(run: Run) -> None:
    """Each trial, with what it cost. Times are p50/p99/the slowest, in ms."""
    for name, parts in run.trials().items():
        intervals = [interval for part in parts for interval in part["histograms"].values()]
        start, seconds = min(map(int, parts[0]["histograms"])) / 1000, parts[0]["seconds"]
        served, unsent, wrong = (
            sum(part[field] for part in parts) for field in ("served", "unsent", "wrong")
        )
        print(
            f"{name} at {start:.0f}, {len(parts)} generators: {served / seconds:.0f} a second;",
            f"reads {quantiles_ms(intervals, 'reads')}, writes {quantiles_ms(intervals, 'writes')};",
            f"{sum(each['errors'] for each in intervals)} failed, {unsent} unsent, {wrong} wrong",
            *{part["last_error"][:90] for part in parts},
        )
        print_machines(run, start, start + seconds, max(1, served / seconds))
        print_states(run, start, start + seconds)


def seconds(run: Run) -> None:
    """Each second of each trial: served, failed, reads and writes."""
    for name, parts in run.trials().items():
        by_second = defaultdict(list)
        for part in parts:
            for at_ms, interval in part["histograms"].items():
                by_second[int(at_ms) // 1000].append(interval)
        for at, intervals in sorted(by_second.items()):
            served = sum(sum(each[kind].values()) for each in intervals for kind in ("reads", "writes"))
            failed = sum(each["errors"] for each in intervals)
            print(
                name, at, served, failed, quantiles_ms(intervals, "reads"), quantiles_ms(intervals, "writes")
            )


def routers(run: Run) -> None:
    """Each second: what all routers together have counted, and the bare network from their machines."""
    counts, trips = defaultdict[int, Counter[str]](Counter), defaultdict(list)
    for name, records in run.records["machine"].items():
        if samples := [each for each in records if each.get("router")]:
            for before, after in itertools.pairwise(samples):
                counts[int(before["t"])] += Counter(after["router"]) - Counter(before["router"])
            for probe in run.records["network"][name]:
                trips[int(probe["t"])].append(probe)
    for at, counted in sorted(counts.items()):
        print(at, quantiles_ms(trips[at], "trips"), *(f"{field}={count}" for field, count in counted.items()))


def status(run: Run) -> None:
    """Each answer of `countersign status`, which shows a repair's progress."""
    for answer in run.all("status"):
        shown = answer | {"elections": sum(answer.get("elections", {}).values()), "slow_nodes": None}
        print(*(f"{field}={value}" for field, value in shown.items() if value))


def logs(run: Run) -> None:
    """The logs' messages, commonest first, each with an example."""
    counts, examples = Counter[str](), {}
    for record in run.all("logs"):
        counts[record["message"]] += record["count"]
        examples[record["message"]] = record["example"]
    for message, count in counts.most_common():
        print(count, examples[message])


def main() -> None:
    views = {view.__name__: view for view in (loads, seconds, routers, status, logs)}
    epilog = "\n".join(f"{name}: {view.__doc__}" for name, view in views.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("view", choices=views)
    parser.add_argument("--device", help="whose packets count; by default, the busiest but loopback")
    options = parser.parse_args()
    views[options.view](Run(options.folder, options.device))


if __name__ == "__main__":
    main()
