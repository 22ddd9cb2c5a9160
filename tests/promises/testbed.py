"""A `countersign dev` cluster, and the ways to hurt its processes and disks."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from tests.dev import PATIENCE_S, ClusterError, Dev
from tests.launcher import Launcher

from .clients import GROUPS
from .record import EventLog

DEAD_AFTER_S = 3
ROUTERS = 2
SHAPE = ["--nodes=10", "--racks=5", "--range-bytes=256KiB", "--memory=256MiB"]


class Testbed(Dev):
    def __init__(
        self,
        programs: Path,
        folder: Path,
        events: EventLog,
        shape: Sequence[str] = SHAPE,
        split_keys: Sequence[str] = GROUPS[1:],
        routers: int = ROUTERS,
    ) -> None:
        super().__init__(programs, folder / "cluster")
        self.events = events
        self.backup = folder / "backup"
        self._stash = folder / "old-disks"
        self._output = (folder / "output.log").open("a")
        splits = folder / "splits.txt"
        splits.write_text("".join(f"{key}\n" for key in split_keys))
        self._argv = [f"--dir={self.dir}", *shape, f"--split-keys={splits}"]
        self._argv += [f"--dead-after={DEAD_AFTER_S}s", "--delete-after=5s", f"--routers={routers}"]
        self._node_cores = os.sched_getaffinity(0)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with contextlib.closing(Launcher()) as self._launcher:
            self.start_dev()
            try:
                yield
            finally:
                self.stop_dev()

    def start_dev(self) -> None:
        self._launcher.start(self.bin / "countersign", *self._argv)
        addresses = self.describe()
        self.routers = dict(zip(self.named(role="router"), addresses, strict=True))
        self._check_all_run()

    def _check_all_run(self) -> None:
        if ended := [name for name in self.processes if not self.runs(name)]:
            raise ClusterError(f"{ended} ended unasked")

    def stop_dev(self) -> None:
        self.send(self.processes, signal.SIGCONT)
        self._launcher.stop()
        survivors = [name for name in self.processes if self.runs(name, after_s=10)]
        self.kill_all()
        if survivors:
            self.events.add("trouble", what=f"{survivors} outlived dev")

    def rack_of(self, node: str) -> list[str]:
        return self.named(role="node", rack=self.processes[node]["rack"])

    def ask(self, *command: str) -> Any:
        """An operator's command. None if it printed no answer."""
        output = self.cli(*command, "--json").stdout
        return json.loads(output) if output else None

    def rotate_key(self, name: str) -> None:
        key = self.dir / "next-key"
        self.enact("rotate", name, f"--to={self.run('key', 'new', str(key))}")
        key.replace(self.dir / f"keys/{name}.key")

    def wait_until_healthy(self) -> None:
        """Until no copy is in doubt, so that the next fault takes at most one copy of a range."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            self._check_all_run()
            status = self.ask("status")
            if (
                status
                and status["fresh"]
                and not (status["under_replicated"] or status["short_of_racks"])
                and all(node["state"] == "live" for node in status["nodes"])
                and all(map(self._can_stop, ("a1", "a2", "n1", "n2")))
            ):
                return
            if time.monotonic() > deadline:
                raise ClusterError(f"not healthy after {PATIENCE_S} s: {status}")
            time.sleep(0.2)

    def wait_until_repaired(self) -> None:
        """Until every range has its copies, though a node may still be dead."""
        deadline = time.monotonic() + PATIENCE_S
        while not (status := self.ask("status")) or status["under_replicated"]:
            if time.monotonic() > deadline:
                raise ClusterError(f"not repaired after {PATIENCE_S} s: {status}")
            time.sleep(0.2)

    def wait_until_merged(self) -> None:
        """Until some two ranges have become one."""
        deadline = time.monotonic() + 2 * PATIENCE_S
        while not any(
            it["action"] == "merged" for it in (self.ask("audit", "--list") or {}).get("records", [])
        ):
            if time.monotonic() > deadline:
                raise ClusterError(f"no ranges merged in {2 * PATIENCE_S} s")
            time.sleep(1)

    def allow_purges(self) -> None:
        """Gives the `default` user the right to `DELRANGE`, and restarts the routers to tell them."""
        user = [str(self.bin / "countersign"), "user", f"--users={self.dir / 'users.toml'}"]
        subprocess.run([*user, "remove", "default"], check=True, capture_output=True)
        add = [*user, "add", "default", "--delete-spans", "--password-stdin"]
        subprocess.run(add, input=self.password, text=True, check=True, capture_output=True)
        with self.killed(*self.routers):
            pass

    @contextlib.contextmanager
    def outage(self, names: list[str]) -> Iterator[None]:
        since = time.monotonic()
        try:
            yield
        finally:
            self.events.add("outage", names=names, since=since)

    @contextlib.contextmanager
    def paused(self, *names: str) -> Iterator[None]:
        with self.outage(list(names)):
            self.send(list(names), signal.SIGSTOP)
            yield
            self.send(list(names), signal.SIGCONT)

    @contextlib.contextmanager
    def killed(self, *names: str, by: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        with self.outage(list(names)):
            self.stop(names, by)
            yield
            for name in names:
                group = self.processes[name].get("gid")
                self.start(name, stdout=self._output, stderr=self._output, group=group)
                self._confine(name)

    @contextlib.contextmanager
    def parted(self, these: Sequence[str], those: Iterable[str]) -> Iterator[None]:
        with self.outage(list(these)):
            self.cut(*itertools.product(these, set(those) - set(these)))
            yield
            self.cut()

    def confine_nodes(self, cores: set[int]) -> None:
        """Also those that are restarted later."""
        self._node_cores = cores
        for name in self.named(role="node"):
            self._confine(name)

    def evict_tables(self) -> None:
        """Drops the nodes' tables from the kernel's page cache, as if they were too large for it."""
        for name in self.named(role="node"):
            with contextlib.suppress(FileNotFoundError):
                for table in Path(self.processes[name]["data_dir"]).glob("store/*.table"):
                    with contextlib.suppress(FileNotFoundError), table.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def bytes_read_from_disk(self, name: str) -> int:
        counts = Path(f"/proc/{self.processes[name]['pid']}/io").read_text().split()
        return int(counts[counts.index("read_bytes:") + 1])

    def back_up(self) -> str:
        """Returns the digest."""
        shutil.rmtree(self.backup, ignore_errors=True)
        since = time.monotonic()
        made = self.ask("backup", "create", f"--to={self.backup}", "--parallel=1")
        if not made:
            raise ClusterError("the backup failed")
        self.events.add("backup", since=since, digest=made["digest"])
        return str(made["digest"])

    def copy_disk(self, name: str) -> None:
        shutil.rmtree(self._stash / name, ignore_errors=True)
        with self.paused(name):
            time.sleep(0.1)
            shutil.copytree(self.processes[name]["data_dir"], self._stash / name)

    def wipe_disk(self, name: str) -> None:
        shutil.rmtree(self.processes[name]["data_dir"])

    def lose_page(self, name: str) -> None:
        """Empties a stopped node's `--run-dir`, as a reboot does."""
        shutil.rmtree(self.dir / "run" / name)

    def restore_disk(self, name: str) -> None:
        self.wipe_disk(name)
        shutil.copytree(self._stash / name, self.processes[name]["data_dir"])

    def send(self, names: Iterable[str], number: int) -> None:
        """Passes over a process that has ended, which `wait_until_healthy` reports."""
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                super().send([name], number)

    def _confine(self, name: str) -> None:
        if self.processes[name]["role"] == "node":
            for thread in Path(f"/proc/{self.processes[name]['pid']}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), self._node_cores)

    def _can_stop(self, name: str) -> bool:
        return self.cli("can-stop", name).returncode == 0
