"""Starts and loads the systems that `peers` and `builds` measure."""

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
from abc import ABC, abstractmethod
from argparse import Namespace
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, Self

Report = dict[str, Any]
Run = subprocess.CompletedProcess[bytes]

ROOT = Path(__file__).resolve().parent.parent
COUNTERSIGN = Path(os.environ.get("COUNTERSIGN", ROOT / "target/release/countersign"))
ETCD_DRIVER = Path(os.environ.get("PEERS_ETCD", ROOT / "scripts/peers-etcd/target/release/peers-etcd"))
START_SECONDS = 120
# etcd answers before it has finished collecting the garbage of its start.
SETTLE_SECONDS = 3
# Among the generator's flags, this stands for the system's own best shape of connections.
PIPELINED = "PIPELINED"
KILL_AFTER_SECONDS = 3


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rounds", type=int, default=3, help="times that each system is measured")
    parser.add_argument("--duration", default="30s", help="of each measurement, and of each step of a search")
    parser.add_argument("--keys", type=int, default=1_000_000, help="keys to load")
    parser.add_argument("--routers", type=int, default=1, help="Countersign's routers")
    parser.add_argument(
        "--server-cores", type=core_list, default="0-5", help="for all of a system's processes together"
    )
    parser.add_argument("--client-cores", type=core_list, default="8-15", help="for the generator")
    parser.add_argument("--threads", type=int, default=6, help="the generator's threads")
    parser.add_argument("--base-port", type=int, default=21000, help="the first of 100 ports")
    parser.add_argument("--dir", default=tempfile.gettempdir(), help="for data; must be on a real disk")


def core_list(text: str) -> list[int]:
    """Cores written as taskset takes them, such as 0-3,8."""
    spans = [[int(end) for end in span.split("-")] for span in text.split(",")]
    return [core for span in spans for core in range(span[0], span[-1] + 1)]


def on_cores(cores: list[int], command: Iterable[object]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


class System(ABC):
    """Servers in a folder of their own. Leaving the `with` block kills them and deletes it."""

    generator: Sequence[object] = (COUNTERSIGN, "bench")
    # The shapes of connections that suit the system, for requests that come together and one by one.
    pipelined: Sequence[str]
    one_by_one: Sequence[str]
    first_rate: int

    def __init__(self, options: Namespace) -> None:
        self.options = options
        self.ports = [options.base_port + member for member in range(3)]
        self.servers: list[subprocess.Popen[bytes]] = []
        self.folder = Path(tempfile.mkdtemp(prefix="peers-", dir=options.dir))

    @abstractmethod
    def start(self) -> None:
        """Returns once the servers answer."""

    @abstractmethod
    def target(self) -> list[str]:
        """The generator's flags that name the servers."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        self.stop()
        if failure:
            print(f"the servers' output is in {self.folder}/log", file=sys.stderr)
        else:
            shutil.rmtree(self.folder)

    def spawn(self, command: Iterable[object], cores: list[int] | None = None, **environment: str) -> None:
        with open(self.folder / "log", "ab") as log:
            pinned = on_cores(cores or self.options.server_cores, command)
            self.servers.append(
                subprocess.Popen(
                    pinned, stdout=log, stderr=log, env=os.environ | environment, start_new_session=True
                )
            )

    def stop(self) -> None:
        for server in self.servers:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(server.pid, signal.SIGKILL)
            server.wait()
        self.servers = []

    def wait_until(self, is_ready: Callable[[], bool]) -> None:
        deadline = time.monotonic() + START_SECONDS
        while not is_ready():
            if time.monotonic() > deadline or any(server.poll() is not None for server in self.servers):
                sys.exit(f"{type(self).__name__} did not start")
            time.sleep(0.2)

    def pids(self) -> str:
        return "--pids=" + ",".join(str(server.pid) for server in self.servers)

    def bench(self, flags: list[str]) -> Run:
        flags = [word for flag in flags for word in (self.pipelined if flag == PIPELINED else [flag])]
        common = [f"--keys={self.options.keys}", f"--threads={self.options.threads}", "--json"]
        common += ["--interval=100ms", "--warm-up=500ms", f"--workload={self.options.workload}"]
        command = on_cores(self.options.client_cores, [*self.generator, *self.target(), *common, *flags])
        return subprocess.run(command, stdout=subprocess.PIPE, check=False)

    def load(self) -> None:
        self.bench([PIPELINED, "--preload", "--duration=0s"]).check_returncode()

    def reset(self) -> None:  # noqa: B027
        """Comes between two trials of a search. The peers keep their data, and have time to settle."""


class Countersign(System):
    pipelined = ("--connections=32", "--pipeline=128")
    one_by_one = ("--connections=128", "--pipeline=128")
    first_rate = 100_000

    def __init__(self, options: Namespace, nodes: int, ranges: int = 64) -> None:
        super().__init__(options)
        self.nodes, self.ranges = nodes, ranges
        self.program = COUNTERSIGN

    def start(self) -> None:
        port = self.options.base_port
        shape = [f"--nodes={self.nodes}", f"--racks={self.nodes}", self.division()]
        shape.append(f"--routers={self.options.routers}")
        self.spawn(
            [self.program, "dev", *self.target(), *shape, f"--base-port={port}", f"--port={port + 50}"]
        )
        self.wait_until(
            lambda: any(line.startswith("ready") for line in (self.folder / "log").read_text().splitlines())
        )

    def division(self) -> str:
        """The flag that spreads the load's keys over the ranges. Those of transfers have tags."""
        if self.options.workload != "transfers":
            return f"--ranges={self.ranges}"
        starts = (f"{{id:{(part << 32) // self.ranges:08x}:0}}\n" for part in range(1, self.ranges))
        (self.folder / "splits").write_text("".join(starts))
        return f"--split-keys={self.folder / 'splits'}"

    def target(self) -> list[str]:
        return [f"--dir={self.folder / 'cluster'}"]

    def reset(self) -> None:
        """Every trial includes the seconds just after loading, while ranges split and tables merge."""
        self.stop()
        shutil.rmtree(self.folder / "cluster")
        (self.folder / "log").unlink()
        self.start()
        self.load()

    def kill_rack(self, moments: list[float]) -> None:
        """Adds to `moments` the Unix milliseconds of the kill, and of the end of the repair."""
        time.sleep(KILL_AFTER_SECONDS)
        for process in json.loads((self.folder / "cluster/cluster.json").read_text())["processes"]:
            if process["role"] == "node" and process["rack"] == "r2":
                os.kill(process["pid"], signal.SIGKILL)
        moments.append(time.time() * 1000)

        def is_repaired() -> bool:
            status = json.loads(subprocess.check_output([self.program, "status", *self.target(), "--json"]))
            stranded = sum(node["copies"] for node in status["nodes"] if node["rack"] == "r2")
            return bool(stranded == status["under_replicated"] == 0)

        self.wait_until(is_repaired)
        moments.append(time.time() * 1000)


class Baseline(Countersign):
    """An older program, loaded by the same generator."""

    def __init__(self, options: Namespace) -> None:
        super().__init__(options, nodes=3)
        self.program = options.baseline


class Etcd(System):
    """Linearizable reads and default syncs. Clients use all members, which doubles the leader's own rate."""

    generator = (ETCD_DRIVER,)
    pipelined = ("--connections=6", "--pipeline=256")
    one_by_one = ("--connections=128", "--pipeline=1")
    first_rate = 5_000

    def start(self) -> None:
        peer_urls = [f"http://127.0.0.1:{port + 10}" for port in self.ports]
        members = ",".join(f"m{member}={url}" for member, url in enumerate(peer_urls))
        for member, port in enumerate(self.ports):
            flags = {
                "name": f"m{member}",
                "data-dir": self.folder / f"m{member}",
                "initial-cluster": members,
                "listen-peer-urls": peer_urls[member],
                "initial-advertise-peer-urls": peer_urls[member],
                "listen-client-urls": f"http://127.0.0.1:{port}",
                "advertise-client-urls": f"http://127.0.0.1:{port}",
                "quota-backend-bytes": 8 << 30,
                "logger": "zap",
                "log-level": "error",
            }
            # Go starts a thread for each core that it may use, so each member gets a third of them.
            # Collecting garbage less often trades memory for speed.
            cores = self.options.server_cores[member::3]
            self.spawn(["etcd", *(f"--{name}={value}" for name, value in flags.items())], cores, GOGC="400")
        health = ["etcdctl", f"--endpoints={self.addresses()}", "endpoint", "health"]
        self.wait_until(lambda: subprocess.run(health, capture_output=True, check=False).returncode == 0)

    def load(self) -> None:
        # Parts are loaded in key order. After a scrambled load, etcd serves half as many mixed operations.
        for part in (1, 2):
            flags = [PIPELINED, "--preload", "--duration=0s", f"--part={part}", "--parts=2"]
            super().bench(flags).check_returncode()

    def bench(self, flags: list[str]) -> Run:
        # Every read in etcd 3.4 copies a buffer that grows with the largest burst of writes so far. So each
        # case gets fresh processes with nothing to replay, and a search keeps few requests in flight.
        time.sleep(1)
        self.stop()
        self.start()
        time.sleep(SETTLE_SECONDS)
        if "--search" in flags and PIPELINED in flags:
            flags = ["--connections=3", "--pipeline=16", *(flag for flag in flags if flag != PIPELINED)]
        return super().bench(flags)

    def addresses(self) -> str:
        return ",".join(f"127.0.0.1:{port}" for port in self.ports)

    def target(self) -> list[str]:
        return [f"--address={self.addresses()}", self.pids()]


class Valkey(System):
    """A primary and two replicas that sync every write. That is durable, but not linearizable."""

    pipelined = ("--connections=1024", "--pipeline=16")
    one_by_one = ("--connections=512", "--pipeline=1")
    first_rate = 30_000

    def __init__(self, options: Namespace, waitaof: str) -> None:
        super().__init__(options)
        self.waitaof = waitaof

    def start(self) -> None:
        for port in self.ports:
            (self.folder / str(port)).mkdir()
            settings = {
                "bind": "127.0.0.1",
                "port": port,
                "dir": self.folder / str(port),
                "save": "",
                "appendonly": "yes",
                "appendfsync": "always",
                # Never rewriting the log spares Valkey its forks, and their stalls.
                "auto-aof-rewrite-percentage": 0,
                "repl-diskless-sync-delay": 0,
                "client-output-buffer-limit": "replica 0 0 0",
            }
            primary = [] if port == self.ports[0] else ["--replicaof", "127.0.0.1", self.ports[0]]
            self.spawn(
                [
                    "valkey-server",
                    *(word for name in settings for word in (f"--{name}", settings[name])),
                    *primary,
                ]
            )
        info = ["valkey-cli", "-p", str(self.ports[0]), "info", "replication"]
        self.wait_until(
            lambda: subprocess.run(info, capture_output=True, check=False).stdout.count(b"state=online") == 2
        )

    def target(self) -> list[str]:
        return [f"--address=127.0.0.1:{self.ports[0]}", f"--waitaof={self.waitaof}", self.pids()]


def trial(system: System, flags: list[str]) -> Report | None:
    run = system.bench([*flags, "--loaded", f"--duration={system.options.duration}"])
    report: Report | None = json.loads(run.stdout) if run.stdout else None
    if report:
        run.check_returncode()
    return report
