"""A `dev` cluster whose nodes each sit in a memory cgroup, so that their page cache is really limited.

It needs root and cgroup v1. The cgroups are children of the caller's own, and are removed at the end.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Self

from systems import COUNTERSIGN, Report, core_list, on_cores

# A key and a value of `bench --workload values`.
ROW_BYTES = 32 + 256
# A range of the design: 40 TB in 180,000.
RANGE_BYTES = 222_000_000
# With these, no range splits and no copy moves except for repair.
STILL = ["--range-bytes=512MiB", "--range-ops-per-s=10000000", "--balance-moves-per-minute=0"]
ONE_BY_ONE = ["--one-by-one", "--connections=128", "--pipeline=64"]
STALL_US = 100_000


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--program", type=Path, default=COUNTERSIGN, help="the servers and the generator")
    parser.add_argument("--server-cores", type=core_list, default="0-4", help="for the whole cluster")
    parser.add_argument("--client-cores", type=core_list, default="5", help="for the generator")
    parser.add_argument("--base-port", type=int, default=21000, help="ports lie around this one")
    parser.add_argument("--dir", default=tempfile.gettempdir(), help="for data; must be on a real disk")


def say(*words: object) -> None:
    print(*words, flush=True)


def intervals(run: Report) -> list[Report]:
    return [each for _, each in sorted(run["histograms"].items(), key=lambda it: int(it[0]))]


def between(run: Report, first: float, last: float) -> list[Report]:
    """The intervals of a run whose middles lie between two Unix times."""
    return [each for ms, each in run["histograms"].items() if first <= int(ms) / 1000 + 0.5 <= last]


def logged_at(log: Path, message: str) -> list[float]:
    """The Unix times at which a process logged the message."""
    lines = [line for line in log.read_text().splitlines() if message in line]
    return [datetime.fromisoformat(json.loads(line)["timestamp"]).timestamp() for line in lines]


def percentile_ms(histograms: Iterable[Report], kind: str, part: float) -> float:
    """Of the "reads" or the "writes" in some intervals of a run."""
    counts: Counter[int] = Counter()
    for each in histograms:
        counts.update({int(us): count for us, count in each[kind].items()})
    left = part * counts.total()
    for us in sorted(counts):
        left -= counts[us]
        if left <= 0:
            return us / 1000
    return 0


def tails(histograms: list[Report]) -> str:
    def of(kind: str) -> str:
        return "/".join(f"{percentile_ms(histograms, kind, part):.1f}" for part in (0.5, 0.99, 0.999, 1))

    slow = sum(max(map(int, [0, *each["reads"], *each["writes"]])) > STALL_US for each in histograms)
    errors = sum(each["errors"] for each in histograms)
    return f"p50/99/99.9/max ms: reads {of('reads')}, writes {of('writes')}; {slow} stalls; {errors} errors"


def costs(done: Counter[str], count: float) -> str:
    """What `Cluster.counts` has counted, for each of `count` operations."""

    def part(what: str, unit: int) -> str:
        each = {key.removeprefix(what): n / count / unit for key, n in done.items() if key.startswith(what)}
        return ",".join(f"{name} {n:.2f}" for name, n in sorted(each.items()) if n >= 0.005)

    return (
        f"    µs by role:{part('cpu', 1)}; by nodes' threads:{part('us', 1)}\n"
        f"    read calls:{part('calls', 1)}; KB from the disk:{part('read', 1000)}; "
        f"KB written:{part('wrote', 1000)}"
    )


def fields(path: Path) -> dict[str, int]:
    """The numbers of a file such as /proc/PID/io."""
    lines = [line.split() for line in path.read_text().splitlines()]
    return {words[0].rstrip(":"): int(words[1]) for words in lines if words[1:] and words[1].isdigit()}


def own_cgroup(controller: str) -> Path:
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, kinds, path = line.split(":", 2)
        if controller in kinds.split(","):
            return Path(f"/sys/fs/cgroup/{controller}{path}")
    sys.exit(f"this needs the {controller} controller of cgroup v1")


class Cluster:
    """Leaving the `with` block kills its processes and deletes its folder."""

    def __init__(self, options: Namespace) -> None:
        self.options = options
        self.scratch = Path(tempfile.mkdtemp(prefix="confined-", dir=options.dir)).resolve()
        self.dir = self.scratch / "cluster"
        self.dev: subprocess.Popen[bytes] | None = None
        self.cgroups: set[Path] = set()
        self.adopted: dict[str, int] = {}

    def __enter__(self) -> Self:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        shutil.rmtree(self.scratch)

    def start(self, *flags: str, limit_mib: int | None) -> None:
        """Each node may take `limit_mib`, with its page cache. With no flags of a shape, it resumes."""
        port = self.options.base_port
        command = [self.options.program, "dev", f"--dir={self.dir}", f"--port={port - 50}", *flags]
        command += [] if self.dir.exists() else [f"--base-port={port}"]
        pinned = on_cores(self.options.server_cores, command)
        self.dev = subprocess.Popen(pinned, stdout=subprocess.PIPE, start_new_session=True)
        assert self.dev.stdout
        if not any(line.startswith(b"ready") for line in self.dev.stdout):
            sys.exit("the cluster did not start")
        if limit_mib:
            for node in self.nodes():
                self.confine(node["name"], node["pid"], limit_mib)

    def group(self, controller: str, name: str) -> Path:
        group = own_cgroup(controller) / f"{self.scratch.name}-{name}"
        group.mkdir(exist_ok=True)
        self.cgroups.add(group)
        return group

    def confine(self, name: str, pid: int, limit_mib: int) -> None:
        group = self.group("memory", name)
        (group / "memory.limit_in_bytes").write_text(str(limit_mib << 20))
        with contextlib.suppress(OSError):
            (group / "memory.move_charge_at_immigrate").write_text("1")
        (group / "cgroup.procs").write_text(str(pid))

    def adopt(self, name: str, pid: int, limit_mib: int) -> None:
        """The caller has started this node again, and must end it."""
        self.adopted[name] = pid
        self.confine(name, pid, limit_mib)

    def stop(self) -> None:
        """Lets every process end cleanly."""
        assert self.dev
        self.dev.terminate()
        self.dev.wait()
        self.kill()

    def kill(self) -> None:
        if self.dev:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.dev.pid, signal.SIGKILL)
            self.dev.wait()
            self.dev = None
            # The nodes are not this process's children, so it cannot wait for them.
            time.sleep(1.5)
        self.adopted.clear()
        while self.cgroups:
            with contextlib.suppress(OSError):
                self.cgroups.pop().rmdir()

    def evict(self) -> None:
        """Drops the nodes' tables and logs from the page cache."""
        for path in [*self.dir.glob("data/*/store/*.table"), *self.dir.glob("data/*/wal/*")]:
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def processes(self) -> list[Report]:
        listed = json.loads((self.dir / "cluster.json").read_text())["processes"]
        return [it | {"pid": self.adopted[it["name"]]} if it["name"] in self.adopted else it for it in listed]

    def nodes(self) -> list[Report]:
        return [process for process in self.processes() if process["role"] == "node"]

    def run(self, *words: object) -> bytes:
        return subprocess.check_output([self.options.program, *map(str, words)])

    def status(self) -> Report:
        return dict(json.loads(self.run("status", f"--dir={self.dir}", "--json")))

    def begin(self, *flags: str) -> subprocess.Popen[bytes]:
        """Starts the generator, which checks every answer."""
        command = [self.options.program, "bench", f"--dir={self.dir}", "--json", "--compressible"]
        pinned = on_cores(self.options.client_cores, [*command, "--warm-up=0s", *flags])
        return subprocess.Popen(pinned, stdout=subprocess.PIPE)

    def finish(self, bench: subprocess.Popen[bytes]) -> Report:
        run: Report = json.loads(bench.communicate()[0] or "{}")
        if bench.returncode:
            sys.exit(f"the generator failed, with {run.get('wrong')} wrong answers: {run.get('examples')}")
        return run

    def bench(self, *flags: str) -> Report:
        return self.finish(self.begin(*flags))

    def counts(self) -> Counter[str]:
        """What the live processes have done so far, and each kind of the nodes' threads."""
        total: Counter[str] = Counter()
        for process in self.processes():
            folder = Path(f"/proc/{process['pid']}")
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                stat = (folder / "stat").read_text().rpartition(")")[2].split()
                total[f"cpu {process['role']}"] += (int(stat[11]) + int(stat[12])) * 10_000
                for task in (folder / "task").iterdir() if process["role"] == "node" else []:
                    name = "loop" if task.name == folder.name else (task / "comm").read_text().strip()
                    io = fields(task / "io")
                    total[f"us {name}"] += int((task / "schedstat").read_text().split()[0]) // 1000
                    total[f"read {name}"] += io["read_bytes"]
                    total[f"wrote {name}"] += io["write_bytes"]
                    total[f"calls {name}"] += io["syscr"]
        return total

    def space(self) -> str:
        """Of each live node."""
        parts = []
        for node in self.nodes():
            with contextlib.suppress(FileNotFoundError, KeyError):
                store, sizes = Path(node["data_dir"]) / "store", []
                for table in store.glob("*.table"):
                    with contextlib.suppress(FileNotFoundError):
                        sizes.append(table.stat().st_size)
                peak = fields(Path(f"/proc/{node['pid']}/status"))["VmHWM"] >> 10
                parts.append(f"{len(sizes)} tables, {sum(sizes) / 1e6:.0f} MB, peak {peak} MiB")
        return " | ".join(parts)

    def trial(self, title: str, *flags: str) -> Report:
        """Prints what clients saw and what it cost. The report gains `node_us`, the nodes' CPU for each."""
        before = self.counts()
        run = self.bench(*flags)
        done, served = self.counts() - before, max(1, run["served"])
        say(f"{title}: {run['ops_per_s']:,.0f}/s; {tails(intervals(run))}\n{costs(done, served)}")
        return run | {"node_us": done["cpu node"] / served}
