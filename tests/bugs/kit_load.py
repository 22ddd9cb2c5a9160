"""Clusters under `countersign bench`, for the scripts on overload.

Run them on six to eight cores (`taskset`): the last two make the load. Data is in memory, so that a shared disk does not
mislead, unless ON_DISK is set.
"""

import json
import os
import random
import resource
import signal
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from kit import BIN, Cluster

CORES = sorted(os.sched_getaffinity(0))[:8]
SERVERS, CLIENTS = CORES[:-2], CORES[-2:]
PAYMENTS = "--workload transfers --interbank "


@dataclass
class Figures:
    rate: float
    errors: int
    p50_ms: float
    p99_ms: float
    max_ms: float

    def __str__(self) -> str:
        times = f"p50 {self.p50_ms:.1f} ms, p99 {self.p99_ms:.1f} ms, slowest {self.max_ms:.0f} ms"
        return f"{self.rate:7.0f}/s, {times}, {self.errors} failed"


class Lab(Cluster):
    """Its ranges divide both the plain keys and the accounts of `countersign bench`."""

    def __init__(self, parts: int = 48, dead_after: str = "10m", **flags: object) -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        if not os.environ.get("ON_DISK"):
            tempfile.tempdir = "/dev/shm"
        super().__init__(BIN, dead_after=dead_after, **flags)
        starts = [f"{(part << 32) // parts:08x}" for part in range(parts)]
        cuts = [f"key:{start}" for start in starts] + [f"{{id:{start}:}}" for start in starts]
        (self.scratch / "splits").write_text("\n".join(cuts))
        self.flags += ["--split-keys", self.scratch / "splits"]

    def __enter__(self) -> "Lab":
        os.sched_setaffinity(0, SERVERS)
        super().__enter__()
        os.sched_setaffinity(0, CLIENTS)
        return self

    def restart(self, names: list[str]) -> None:
        for name in names:
            self.start(name, preexec_fn=lambda: os.sched_setaffinity(0, SERVERS))

    @contextmanager
    def stuttering(self, name: str, stopped_ms: int, running_ms: int, spread: float = 0) -> Iterator[None]:
        """The process stands still and runs by turns. Each turn differs from its mean by up to the part `spread`."""
        is_over, draws = threading.Event(), random.Random(0)

        def run() -> None:
            while not is_over.is_set():
                for number, mean_ms in ((signal.SIGSTOP, stopped_ms), (signal.SIGCONT, running_ms)):
                    self.send([name], number)
                    time.sleep(mean_ms * draws.uniform(1 - spread, 1 + spread) / 1000)

        thread = threading.Thread(target=run)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()


class Load:
    """A run of `countersign bench`. Times are seconds from the start of its measured part."""

    def __init__(self, lab: Lab, flags: str, seconds: int) -> None:
        self.zero, self.seconds = int(time.time()) + 3, seconds
        self.output = tempfile.TemporaryFile()
        where = [] if "--address" in flags else ["--dir", lab.dir]
        times = ["--interval=500ms", f"--duration={seconds}s", f"--start-at={self.zero}"]
        self.child = lab.spawn(
            [BIN / "countersign", "bench", *where, "--json", *times, *flags.split()],
            stdout=self.output,
            env={**os.environ, "COUNTERSIGN_PASSWORD": lab.password},
        )

    def wait_until(self, second: float) -> None:
        time.sleep(max(0, self.zero + second - time.time()))

    def end(self) -> "Load":
        self.child.wait()
        self.output.seek(0)
        self.report = json.load(self.output)
        if self.report["wrong"]:
            raise AssertionError(f"wrong answers: {self.report['examples']}")
        return self

    def figures(self, start: float = 0, end: float | None = None) -> Figures:
        last = self.seconds if end is None else end
        histograms = self.report["histograms"].items()
        parts = [part for ms, part in histograms if start <= int(ms) / 1000 - self.zero < last]
        counts: Counter[int] = Counter()
        for part in parts:
            for kind in ("reads", "writes"):
                counts.update({int(us): count for us, count in part[kind].items()})

        def percentile_ms(share: float) -> float:
            left = share * counts.total()
            for us in sorted(counts):
                left -= counts[us]
                if left <= 0:
                    return us / 1000
            return 0

        errors = sum(part["errors"] for part in parts)
        return Figures(counts.total() / (last - start), errors, *map(percentile_ms, (0.5, 0.99, 1)))
