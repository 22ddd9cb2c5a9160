#!/usr/bin/env python3
"""Sums up a full-size run. FETCHED holds, at any depth, a folder for each machine that ends in its number.

Pairs of times are p50/p99 in ms. Triples are for half, nine tenths and the last.
"""

import argparse
import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

from machine import KINDS, quantiles
from record import Json
from records import BUSY, PRODUCT, Records, Span, add, cores, spread

WAYS = (("reads", "writes"), ("reads",), ("writes",))
LEFT_OUT = "it goes on without a peer"


def routed(run: Records, name: str) -> None:
    """The routers' counts, and the mean time in each phase of all requests, and of the slowest."""
    counts = add(each["counts"] for each in run.named("routed", name))
    print("    routers:", {key: count for key, count in counts.items() if not key.startswith("waits_")})
    for way in ("read", "write"):
        bounds = defaultdict[float, Counter[str]](Counter)
        for key, count in counts.items():
            line, _, field = key.partition(".")
            if line.startswith(f"waits_ms_{way}_"):
                bounds[float(line.rpartition("_")[2])][field] = count
        every, slowest = add(bounds.values()), Counter[str]()
        for bound in sorted(bounds, reverse=True):
            slowest.update(bounds[bound] if slowest["calls"] * 200 < every["calls"] else {})
        for sums in (every, slowest) if every else ():
            calls = sums["calls"]
            phases = (f"{phase} {ms / calls:.1f}" for phase, ms in sums.items() if phase != "calls")
            print(f"    {calls / every['calls']:.1%} of {way}s:", ", ".join(phases))


def trials(run: Records) -> None:
    """Each steady load."""
    for window in (each for each in run.windows if "lost" not in each):
        name, span = window["name"], (window["start"], window["start"] + window["seconds"])
        parts = [each for kind in KINDS for each in run.named(kind, name)]
        rate = sum(each["served"] for each in run.named("load", name)) / window["seconds"] or 1
        it = run.usage(run.it.machines, span)
        counts = (f"{sum(each.get(n, 0) for each in parts)} {n}" for n in ("errors", "unsent", "wrong"))
        print(f"{name}: {rate / 1000:.0f}k;", ", ".join(counts))
        for kind in (kind for kind in KINDS if run.named(kind, name)):
            times = (quantiles(run.latencies(kind, name, ways=ways)[0]) for ways in WAYS)
            print("    {}: {}; reads {}, writes {}".format(kind, *times))
        print(f"    {it['net', run.device + '.out'] / rate:.2f} packets: {run.links(name, rate)}")
        used = {
            "product": cores(it, *PRODUCT),
            "routers": cores(it, "router"),
            "tunnels": cores(it, *run.tunnel),
        }
        used["all"] = sum(it["cpu", place] for place in BUSY)
        print("    us:", ", ".join(f"{what} {count * 1e6 / rate:.0f}" for what, count in used.items()))
        routed(run, name)
        for role, machines in {"node": run.it.node_machines, "router": run.it.router_machines}.items():
            print(f"    {run.loops(machines, role, span)}; bare {run.bare(machines, span)}")
            print(f"        {run.shares(machines, span)}")


class Loss:
    """One rack's loss. Times are seconds from the cut."""

    def __init__(self, run: Records, window: Json) -> None:
        self.run, self.name, self.lost = run, window["name"], window["lost"]
        self.start, self.end = window["start"], window["start"] + window["seconds"]
        self.hosts = run.hosts(window["build"])
        self.nodes = sorted({*run.it.node_machines} - {*self.lost, *window["away"]})
        heard = [run.samples("network", m, (self.start, self.end - 1))[-1]["heard"] for m in self.lost]
        self.cut: float = min(heard)
        later = (each for each in run.all["log"] if each["t"] > self.start and each["m"] in self.nodes)
        # Of each process, the log that was kept next.
        self.logs = list({each["process"]: each for each in sorted(later, key=lambda it: -it["t"])}.values())
        self.audit = run.named("audit", self.name)[0]
        print(f"\n{self.name}: cut {self.cut - self.start:.1f} s in, over {max(heard) - self.cut:.2f} s")

    def logged(self, action: str) -> list[float]:
        events = ((at, count) for (at, what, _), count in self.audit["events"] if what == action)
        times = [at / 1000 - self.cut for at, count in events for _ in range(count)]
        print(f"  in the log, {action}: {len(times)}, first {min(times, default=0):.1f}, {spread(times)}")
        return times

    def phase(self, title: str, message: str, keep: Callable[[float, str], bool]) -> dict[int, float]:
        """When each machine last logged the message about something new."""
        done: defaultdict[int, float] = defaultdict(float)
        for log in self.logs:
            kept = [(at - self.cut, what) for at, what in log["events"].get(message, ()) if at > self.cut]
            # A peer counts when it is first left out, and a range at its last step.
            ordered = kept[::-1] if message == LEFT_OUT else kept
            for at in {what: at for at, what in ordered if keep(at, what)}.values():
                done[log["m"]] = max(done[log["m"]], at)
        print(f"  {title}: {spread(done.values())} on {len(done)} machines")
        return done

    def clients(self, title: str, times: Span) -> None:
        run, span = self.run, (self.cut + times[0], self.cut + times[1])
        print(f"  {title}, {times[0]:.1f} to {min(times[1], self.end - self.cut):.1f}:")
        for kind in (kind for kind in KINDS if run.named(kind, self.name)):
            counts, errors = run.latencies(kind, self.name, span)
            writes = quantiles(run.latencies(kind, self.name, span, ("writes",))[0])
            worst = quantiles(counts, (0.5, 0.99, 1))
            print(f"      {kind}: {counts.total()} served, {errors} failed, {worst}; writes {writes}")
        print(f"      {run.loops(run.it.control_machines, 'approver', (span[0], min(span[1], self.end)))}")

    def tell(self) -> None:
        run, cut = self.run, self.cut
        out = self.phase("lost peers left out", LEFT_OUT, lambda _, peer: self.hosts[peer] in self.lost)
        died, _, moved = (self.logged(action) or [self.end - cut] for action in ("died", "move", "moved"))
        self.phase("last image taken", "image taken", lambda at, _: at < max(moved) + 1)
        whole = self.phase(
            "last change of members", "membership committed", lambda at, _: at < max(moved) + 1
        )
        outcomes = add({f"{what} {how}": count} for (_, what, how), count in self.audit["events"])
        print(f"  the log has {dict(outcomes)}, and {self.audit['violations']} violations")
        marks = [self.start - cut, -0.5, 3, min(died), max(moved), 1e9]
        for number, title in enumerate(("before", "first 3 s", "until the deaths", "repair", "after")):
            self.clients(title, (marks[number], marks[number + 1]))
        self.clients("from the cut", (-0.5, 1e9))
        seconds = {
            at: (cut + at, cut + at + 1) for at in range(int(self.start - cut), int(self.end - cut) + 9)
        }
        failed = {at: run.latencies("load", self.name, span)[1] for at, span in seconds.items()}
        print("  failed by second:", {at: count for at, count in failed.items() if count})
        singles = (quantiles(run.latencies("single", self.name, seconds[at])[0]) for at in seconds if at < 30)
        print(f"  single by second, from {min(seconds)}:", *singles)
        loads = [each for kind in KINDS for each in run.named(kind, self.name)]
        print("  never sent:", sum(it["unsent"] for it in loads), "wrong:", sum(it["wrong"] for it in loads))
        routed(run, self.name)
        for kind in ("written", "read"):
            lines = (each["lines"] for each in run.named(kind, self.name))
            print(f"  {kind}:", dict(add(json.loads(it[-1]) if it else {"missing": 1} for it in lines)))
        span = (cut, cut + sorted(whole.values() or [0])[int(len(whole) * 0.9)])
        print(f"  nodes' machines up to the 90%: {run.shares(self.nodes, span)}")
        print(f"      {run.loops(self.nodes, 'node', span)}; bare {run.bare(self.nodes, span)}")
        for title, done in {"leave out": out, "repair": whole}.items():
            for at, machine in sorted(((at, machine) for machine, at in done.items()), reverse=True)[:5]:
                print(f"  last to {title}, {at:.1f}: {run.describe(machine, (cut, cut + max(3, at)))}")
        last = Counter(self.hosts[node] for nodes in self.audit["last"] for node in nodes)
        print("  machines in the last 30 moves:", [it for it in last.most_common(9) if it[0] in self.nodes])
        events = (event for log in self.logs for event in log["events"].get(LEFT_OUT, ()))
        peers = (self.hosts[peer] for at, peer in events if self.start < at < self.end)
        outs = Counter(machine for machine in peers if machine not in self.lost)
        print(f"  live nodes were left out {outs.total()} times")
        for machine, count in outs.most_common(5):
            print(f"      {count}: {run.describe(machine, (self.start, self.end))}")


def losses(run: Records) -> None:
    """Each rack's loss."""
    for window in run.windows:
        if "lost" in window:
            Loss(run, window).tell()


def snapshots(run: Records) -> None:
    """Each snapshot, and how clients fared meanwhile."""
    for each in run.all["attempt"]:
        print(*(f"{name}={value}" for name, value in each["event"].items()))
    for each in run.all["snapshot"]:
        span = (each["sent_ms"] / 1000 - 0.5, each["answered_ms"] / 1000 + 0.5)
        print(f"{each['reply']} after {each['answered_ms'] - each['sent_ms']} ms")
        for window, kind in itertools.product(run.windows, KINDS):
            counts, errors = run.latencies(kind, window["name"], span)
            if counts or errors:
                print(f"    {window['name']}, {kind}: {errors} failed, {quantiles(counts, (0.5, 0.99, 1))}")


def duties(run: Records) -> None:
    """The feed's lag in each load, and how the backup and the drill ended."""
    for window in run.windows:
        times = ((each["t"] - window["start"], each["feed_lag_ms"]) for each in run.all["status"])
        if lags := [
            f"{at:.0f}: {ms / 1000:.1f}" for at, ms in times if ms and 0 < at < window["seconds"] + 3
        ]:
            print(f"{window['name']}: the feed's lag by second:", ", ".join(lags))
    for each in run.all["duty"]:
        print(f"{each['name']} ended with {each['status']} after {each['t'] - each['began']:.0f} s")
        print(each["text"])


def profiles(run: Records) -> None:
    """Where one machine of each role spent each trial."""
    for each in run.all["profile"]:
        print(f"\n{each['name']}, {run.it.role(each['m'])}:", *each["rows"], sep="\n  ")


def main() -> None:
    views = {view.__name__: view for view in (trials, losses, snapshots, duties, profiles)}
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {view.__doc__}" for name, view in views.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("fetched", type=Path)
    parser.add_argument("kit", type=Path)
    parser.add_argument("views", nargs="+", choices=views)
    parser.add_argument("--device", default="lo", help="the network device whose packets count")
    parser.add_argument("--tunnel", action="append", default=[], help="a process that carries the packets")
    options = parser.parse_args()
    run = Records(options.fetched, options.kit, options.device, options.tunnel)
    for crash in run.all["crash"] + run.all["broken"]:
        print(f"machine {crash['m']} failed a step:", crash.get("text", crash.get("errors")))
    for view in options.views:
        views[view](run)


if __name__ == "__main__":
    main()
