"""A `countersign dev` cluster, and the ways to hurt its processes and disks."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from tests.launcher import Launcher

from .clients import GROUPS
from .record import EventLog

DEAD_AFTER_S = 3
PATIENCE_S = 120
"""Marks a hang, and is no speed target."""
ROUTERS = 2
SHAPE = ["--nodes=10", "--racks=5", "--range-bytes=256KiB", "--memory=256MiB"]


class ClusterError(Exception):
    """The cluster did not heal, or a process ended by itself."""


class Testbed:
    def __init__(
        self,
        programs: Path,
        folder: Path,
        events: EventLog,
        shape: Sequence[str] = SHAPE,
        split_keys: Sequence[str] = GROUPS[1:],
    ) -> None:
        self.programs = programs
        self.folder = folder / "cluster"
        self.events = events
        self.backup = folder / "backup"
        self._stash = folder / "old-disks"
        self._output = (folder / "output.log").open("a")
        splits = folder / "splits.txt"
        splits.write_text("".join(f"{key}\n" for key in split_keys))
        self._argv = [f"--dir={self.folder}", *shape, f"--split-keys={splits}"]
        self._argv += [f"--dead-after={DEAD_AFTER_S}s", "--delete-after=5s", f"--routers={ROUTERS}"]
        self._node_cores = os.sched_getaffinity(0)
        self._restarted: list[subprocess.Popen[bytes]] = []
        self._handles: dict[str, int] = {}
        """Process descriptors, so that a signal can never reach a stranger who got a dead process's id."""

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with contextlib.closing(Launcher()) as self._launcher:
            self.start()
            try:
                yield
            finally:
                self.stop()

    def start(self) -> None:
        self._launcher.start(self.programs / "countersign", *self._argv)
        described = json.loads((self.folder / "cluster.json").read_text())
        self.password: str = described["password"]
        self.processes: dict[str, Any] = {process["name"]: process for process in described["processes"]}
        self.routers: dict[str, str] = dict(zip(self.names("router"), described["routers"], strict=True))
        self._handles = {name: os.pidfd_open(process["pid"]) for name, process in self.processes.items()}

    def stop(self) -> None:
        self.send_signal(list(self._handles), signal.SIGCONT)
        self._launcher.stop()
        survivors = [name for name in self._handles if not self._has_ended(name, within_s=10)]
        self.send_signal(survivors, signal.SIGKILL)
        for process in self._restarted:
            process.wait()
        while self._handles:
            os.close(self._handles.popitem()[1])
        if survivors:
            self.events.add("trouble", what=f"{survivors} outlived dev")

    def names(self, role: str) -> list[str]:
        return [name for name, process in self.processes.items() if process["role"] == role]

    def rack_of(self, node: str) -> list[str]:
        rack = self.processes[node]["rack"]
        return [name for name in self.names("node") if self.processes[name]["rack"] == rack]

    def ask(self, *command: str) -> Any:
        """An operator's command. None if it printed no answer."""
        argv = [str(self.programs / "countersign"), *command, f"--dir={self.folder}", "--json"]
        output = subprocess.run(argv, capture_output=True, timeout=PATIENCE_S).stdout
        return json.loads(output) if output else None

    def run(self, *command: str) -> str:
        """A command that must succeed."""
        argv = [str(self.programs / "countersign"), *command]
        environment = {**os.environ, "COUNTERSIGN_DIR": str(self.folder)}
        ended = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S, env=environment)
        if ended.returncode:
            raise ClusterError(f"{command} failed: {ended.stderr}")
        return ended.stdout.strip()

    def enact(self, *change: str) -> None:
        """Drafts a change, has two operators sign it, and submits it."""
        proposal = self.folder / "proposal"
        self.run("draft", *change, f"--out={proposal}")
        for key in sorted(self.folder.glob("keys/op*.key"))[:2]:
            self.run("sign", str(proposal), f"--charter={self.folder / 'charter'}", f"--key={key}")
        self.run("submit", str(proposal))
        proposal.unlink()

    def rotate_key(self, name: str) -> None:
        key = self.folder / "next-key"
        self.enact("rotate", name, f"--to={self.run('key', 'new', str(key))}")
        key.replace(self.folder / f"keys/{name}.key")

    def wait_until_healthy(self) -> None:
        """Until no copy is in doubt, so that the next fault takes at most one copy of a range."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            if ended := [name for name in self._handles if self._has_ended(name, within_s=0)]:
                raise ClusterError(f"{ended} ended unasked")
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
        user = [str(self.programs / "countersign"), "user", f"--users={self.folder / 'users.toml'}"]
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
            self.send_signal(list(names), signal.SIGSTOP)
            yield
            self.send_signal(list(names), signal.SIGCONT)

    @contextlib.contextmanager
    def killed(self, *names: str, by: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        with self.outage(list(names)):
            self.send_signal(list(names), by)
            for name in names:
                self._has_ended(name, within_s=PATIENCE_S)
            yield
            for name in names:
                argv = self.processes[name]["argv"]
                self._restarted.append(subprocess.Popen(argv, stdout=self._output, stderr=self._output))
                os.close(self._handles[name])
                self.processes[name]["pid"] = self._restarted[-1].pid
                self._handles[name] = os.pidfd_open(self._restarted[-1].pid)
                self._confine(name)

    def confine_nodes(self, cores: set[int]) -> None:
        """Also those that are restarted later."""
        self._node_cores = cores
        for name in self.names("node"):
            self._confine(name)

    def evict_tables(self) -> None:
        """Drops the nodes' tables from the kernel's page cache, as if they were too large for it."""
        for name in self.names("node"):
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
        shutil.rmtree(self.folder / "run" / name)

    def restore_disk(self, name: str) -> None:
        self.wipe_disk(name)
        shutil.copytree(self._stash / name, self.processes[name]["data_dir"])

    def send_signal(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._handles[name], number)

    def _confine(self, name: str) -> None:
        if self.processes[name]["role"] == "node":
            for thread in Path(f"/proc/{self.processes[name]['pid']}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), self._node_cores)

    def _can_stop(self, name: str) -> bool:
        argv = [str(self.programs / "countersign"), "can-stop", name, f"--dir={self.folder}"]
        return subprocess.run(argv, capture_output=True, timeout=PATIENCE_S).returncode == 0

    def _has_ended(self, name: str, within_s: float) -> bool:
        return bool(select.select([self._handles[name]], [], [], within_s)[0])
