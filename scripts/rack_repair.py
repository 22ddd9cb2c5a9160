#!/usr/bin/env python3
"""Times each phase of a lost rack's repair, in a cluster of many small ranges on this machine.

Triples are seconds from the loss, for half, nine tenths and the last. 450 nodes need 32 cores and 40 GB.
`--starved` needs root and the CPU controller of cgroup v1.
"""

import argparse
import json
import os
import signal
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import confined
from confined import STILL, Cluster, logged_at, say, tails
from systems import Report

DEAD_AFTER_SECONDS, CALM_SECONDS = 10, 3
STARVING_PERIOD_US = 20_000


def spread(times: Iterable[float]) -> str:
    ordered = sorted(times) or [0]
    return "/".join(f"{ordered[round((len(ordered) - 1) * part)]:.1f}" for part in (0.5, 0.9, 1))


def count(cluster: Cluster) -> Counter[str]:
    """The processes' costs, and the packets and the syncs of the whole machine."""
    total = cluster.counts()
    loopback = next(it for it in Path("/proc/net/dev").read_text().splitlines() if "lo:" in it)
    total["packets"] = int(loopback.partition(":")[2].split()[1])
    disks = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    total["flushes"] = sum(int(it[18]) for it in disks if len(it) > 18)
    return total


def starve(cluster: Cluster, node: Report, share: float) -> None:
    """All its threads together get this part of a core."""
    group = cluster.group("cpu", node["name"])
    (group / "cpu.cfs_period_us").write_text(str(STARVING_PERIOD_US))
    (group / "cpu.cfs_quota_us").write_text(str(round(share * STARVING_PERIOD_US)))
    (group / "cgroup.procs").write_text(str(node["pid"]))


def lose_rack(options: Namespace, cluster: Cluster) -> None:
    ranges = options.nodes * options.copies // 3
    shape = [f"--nodes={options.nodes}", f"--racks={options.racks}", f"--ranges={ranges}"]
    cluster.start(*shape, *STILL, f"--dead-after={DEAD_AFTER_SECONDS}s", "--memory=256MiB", limit_mib=None)
    keys = f"--keys={ranges * options.keys}"
    cluster.bench(keys, "--preload", "--connections=128", "--pipeline=16", "--duration=0s")
    seconds = CALM_SECONDS + DEAD_AFTER_SECONDS + options.seconds
    settling = 8 if options.starved else 0
    load = [keys, "--loaded", "--skew=0.775", f"--duration={seconds + settling}s"]
    bench = cluster.begin(*load, "--connections=1024", "--pipeline=64", f"--rate={options.rate}")
    # A pipelined request waits for those before it, so the times are of requests that go one at a time.
    probe = cluster.begin(*load, "--one-by-one", "--threads=1", "--connections=2000", "--rate=500")
    nodes = cluster.nodes()
    for node in nodes[: options.starved]:
        starve(cluster, node, options.share)
    time.sleep(CALM_SECONDS + settling)
    # Paused, not killed: no link closes, as when a rack loses power.
    for node in (it for it in nodes if it["rack"] == nodes[-1]["rack"]):
        os.kill(node["pid"], signal.SIGSTOP)
    lost = time.time()

    marks = []
    for at in (DEAD_AFTER_SECONDS / 2, DEAD_AFTER_SECONDS - 0.5, DEAD_AFTER_SECONDS + options.seconds - 1):
        time.sleep(max(0, lost + at - time.time()))
        marks.append((time.time(), count(cluster)))
    run, single = cluster.finish(bench), cluster.finish(probe)

    records = json.loads(cluster.run("audit", f"--dir={cluster.dir}", "--list", "--json"))["records"]
    died, ordered, moved = (
        [it["time_ms"] / 1000 - lost for it in records if it["action"] == action]
        for action in ("died", "move", "moved")
    )
    imaged, changed = (
        [at - lost for node in nodes for at in logged_at(Path(node["log"]), message) if at > lost]
        for message in ("image taken", "membership committed")
    )
    (calm_from, before), (start, at_start), (end, at_end) = marks
    calm, scale = at_start - before, (end - start) / (start - calm_from)
    each = {key: (n - calm[key] * scale) / max(1, len(moved)) for key, n in (at_end - at_start).items()}
    until = lost + max(moved, default=seconds)
    say("before:", tails(confined.between(single, calm_from, start)))
    say("during:", tails(confined.between(single, start + 0.5, until)))
    errors = {round(int(ms) / 1000 - lost): it["errors"] for ms, it in run["histograms"].items()}
    say("failed by second:", {at: count for at, count in sorted(errors.items()) if count})
    cpu = {role: each.get(f"cpu {role}", 0) / 1000 for role in ("node", "approver")}
    say(
        f"for each move: {cpu['node']:.1f} ms of nodes' CPU, {cpu['approver']:.2f} of approvers', "
        f"{each['packets']:.0f} packets, {each.get('flushes', 0):.1f} flushes"
    )
    say(
        "    by nodes' threads:",
        {key[3:]: round(us / 1000, 2) for key, us in each.items() if key[:3] == "us "},
    )
    say(f"first death {min(died, default=0):.1f}; deaths {spread(died)}; orders {spread(ordered)}")
    say(f"images {spread(imaged)}; changes of members {spread(changed)}")
    say(f"{len(moved)} of {len(ordered)} repairs in the log: {spread(moved)} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    confined.add_options(parser)
    parser.add_argument("--nodes", type=int, default=135)
    parser.add_argument("--racks", type=int, default=15)
    parser.add_argument("--copies", type=int, default=1200, help="on each node")
    parser.add_argument("--keys", type=int, default=5, help="in each range")
    parser.add_argument("--rate", type=int, default=5000, help="clients' operations a second")
    parser.add_argument("--seconds", type=int, default=15, help="from `dead_after` until after the repair")
    parser.add_argument("--starved", type=int, default=0, help="nodes that get only --share of a core")
    parser.add_argument("--share", type=float, default=0.1)
    options = parser.parse_args()
    with Cluster(options) as cluster:
        lose_rack(options, cluster)


if __name__ == "__main__":
    main()
