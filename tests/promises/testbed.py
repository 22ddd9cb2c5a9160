"""A `countersign dev` cluster, and the ways to hurt its processes and disks."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .clients import GROUPS
from .record import EventLog

DEAD_AFTER_S = 3
PATIENCE_S = 120
"""Marks a hang, and is no speed target."""
ROUTERS = 2
SHAPE = ["--nodes=10", "--racks=5", f"--routers={ROUTERS}", "--range-bytes=256KiB", "--memory=256MiB"]


class ClusterError(Exception):
    """The cluster did not heal or start, or a process ended by itself."""


class Testbed:
    def __init__(self, programs: Path, folder: Path, port: int, events: EventLog) -> None:
        self.programs = programs
        self.folder = folder / "cluster"
        self.events = events
        self.backup = folder / "backup"
        self._stash = folder / "old-disks"
        self._output = (folder / "output.log").open("a")
        splits = folder / "splits.txt"
        splits.write_text("".join(f"{group}\n" for group in GROUPS[1:]))
        self._argv = [str(programs / "countersign"), "dev", f"--dir={self.folder}", *SHAPE]
        self._argv += [f"--port={port}", f"--base-port={port + ROUTERS}", f"--split-keys={splits}"]
        self._argv += [f"--dead-after={DEAD_AFTER_S}s", "--delete-after=5s"]
        self._restarted: list[subprocess.Popen[bytes]] = []
        self._handles: dict[str, int] = {}
        """Process descriptors, so that a signal can never reach a stranger who got a dead process's id."""

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        try:
            self.start()
            yield
        finally:
            self.stop()

    def start(self) -> None:
        self._dev = subprocess.Popen(self._argv, stdout=subprocess.PIPE, stderr=self._output, text=True)
        assert self._dev.stdout
        if not any(line.startswith("ready") for line in self._dev.stdout):
            raise ClusterError("dev ended before it was ready; see output.log")
        described = json.loads((self.folder / "cluster.json").read_text())
        self.password: str = described["password"]
        self.processes: dict[str, Any] = {process["name"]: process for process in described["processes"]}
        self.routers: dict[str, str] = dict(zip(self.names("router"), described["routers"], strict=True))
        self._handles = {name: os.pidfd_open(process["pid"]) for name, process in self.processes.items()}

    def stop(self) -> None:
        self._signal(list(self._handles), signal.SIGCONT)
        self._dev.terminate()
        self._dev.communicate(timeout=PATIENCE_S)
        survivors = [name for name in self._handles if not self._has_ended(name, within_s=10)]
        self._signal(survivors, signal.SIGKILL)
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
            self._signal(list(names), signal.SIGSTOP)
            yield
            self._signal(list(names), signal.SIGCONT)

    @contextlib.contextmanager
    def killed(self, *names: str) -> Iterator[None]:
        with self.outage(list(names)):
            self._signal(list(names), signal.SIGKILL)
            for name in names:
                self._has_ended(name, within_s=PATIENCE_S)
            yield
            for name in names:
                argv = self.processes[name]["argv"]
                self._restarted.append(subprocess.Popen(argv, stdout=self._output, stderr=self._output))
                os.close(self._handles[name])
                self._handles[name] = os.pidfd_open(self._restarted[-1].pid)

    def back_up(self) -> None:
        shutil.rmtree(self.backup, ignore_errors=True)
        since = time.monotonic()
        if not self.ask("backup", "create", f"--to={self.backup}", "--parallel=1"):
            raise ClusterError("the backup failed")
        self.events.add("backup", since=since)

    def copy_disk(self, name: str) -> None:
        shutil.rmtree(self._stash / name, ignore_errors=True)
        with self.paused(name):
            time.sleep(0.1)
            shutil.copytree(self.processes[name]["data_dir"], self._stash / name)

    def wipe_disk(self, name: str) -> None:
        shutil.rmtree(self.processes[name]["data_dir"])

    def restore_disk(self, name: str) -> None:
        self.wipe_disk(name)
        shutil.copytree(self._stash / name, self.processes[name]["data_dir"])

    def _can_stop(self, name: str) -> bool:
        argv = [str(self.programs / "countersign"), "can-stop", name, f"--dir={self.folder}"]
        return subprocess.run(argv, capture_output=True, timeout=PATIENCE_S).returncode == 0

    def _signal(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._handles[name], number)

    def _has_ended(self, name: str, within_s: float) -> bool:
        return bool(select.select([self._handles[name]], [], [], within_s)[0])
