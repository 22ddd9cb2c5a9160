"""The processes of a `countersign dev` cluster, and its operators' commands, for every test in Python."""

import contextlib
import json
import os
import select
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

PATIENCE_S = 120
"""Marks a hang, and is no speed target."""


class ClusterError(RuntimeError):
    """A command failed, the cluster did not heal, or a process ended by itself."""


def enter_own_network() -> None:
    """Runs this program again with a loopback and mounts of its own, so that ports, nftables rules and
    tmpfs touch no one else.
    """
    if "OWN_NETWORK" not in os.environ:
        argv = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
        os.execvpe("unshare", [*argv, sys.executable, *sys.orig_argv[1:]], {**os.environ, "OWN_NETWORK": "1"})


class Dev:
    """Each suite starts `dev` in its own way, and then calls `describe`."""

    command_timeout_s: float | None = PATIENCE_S
    stop_timeout_s = PATIENCE_S

    def __init__(self, programs: Path, folder: Path) -> None:
        self.bin, self.dir = programs, folder
        self.processes: dict[str, dict[str, Any]] = {}
        self.children: list[subprocess.Popen[Any]] = []
        self._handles: dict[int, int] = {}
        """Process descriptors, so that a signal can never reach a stranger who got a dead process's id."""

    def describe(self) -> list[str]:
        """Learns the processes of a `dev` that is ready. Returns the routers' addresses."""
        described = json.loads((self.dir / "cluster.json").read_text())
        self.password: str = described["password"]
        self.processes = {process["name"]: process for process in described["processes"]}
        for process in self.processes.values():
            self._hold(process["pid"])
        return list(described["routers"])

    def named(self, **wanted: object) -> list[str]:
        """`named(role="node", rack="r1")` lists the matching processes."""
        return [
            name
            for name, process in self.processes.items()
            if all(process.get(key) == value for key, value in wanted.items())
        ]

    def cli(
        self, *words: object, program: str = "countersign", **options: Any
    ) -> subprocess.CompletedProcess[str]:
        options.setdefault("timeout", self.command_timeout_s)
        options["env"] = {**os.environ, "COUNTERSIGN_DIR": str(self.dir), **options.get("env", {})}
        argv = [str(word) for word in (self.bin / program, *words)]
        return subprocess.run(argv, capture_output=True, text=True, errors="replace", **options)

    def run(self, *words: object) -> str:
        """A command that must succeed. Returns what it printed."""
        if (done := self.cli(*words)).returncode:
            raise ClusterError(f"{words[0]}: {done.stderr}")
        return done.stdout.strip()

    def enact(self, *change: object, allow: Iterable[str] = ()) -> None:
        """Drafts a change, has two operators sign it, and submits it."""
        proposal = self.dir.parent / f"proposal{time.time_ns()}"
        allowed = [word for name in allow for word in ("--allow", name)]
        self.run("draft", *change, "--out", proposal, *allowed)
        for key in sorted(self.dir.glob("keys/op*"))[:2]:
            self.run("sign", proposal, "--charter", self.dir / "charter", "--key", key, *allowed)
        self.run("submit", proposal)

    def spawn(self, argv: Iterable[object], **options: Any) -> subprocess.Popen[Any]:
        self.children.append(subprocess.Popen([str(word) for word in argv], **options))
        return self.children[-1]

    def start(self, name: str, *more: object, **options: Any) -> subprocess.Popen[Any]:
        """Runs a stopped process again, with this cluster's program. The options are those of `Popen`."""
        argv = [self.bin / "countersign", *self.processes[name]["argv"][1:], *more]
        child = self.spawn(argv, **options)
        self._hold(child.pid)
        self.processes[name]["pid"] = child.pid
        return child

    def runs(self, name: str, after_s: float = 0) -> bool:
        """Waits up to `after_s` for it to end."""
        if (handle := self._handles.get(self.processes[name]["pid"])) is None:
            return False
        ends = select.poll()
        ends.register(handle, select.POLLIN)
        return not ends.poll(1000 * after_s)

    def send(self, names: Iterable[str], number: int) -> None:
        for name in names:
            if (handle := self._handles.get(self.processes[name]["pid"])) is None:
                raise ProcessLookupError(f"{name} has not been started")
            signal.pidfd_send_signal(handle, number)

    def stop(self, names: Sequence[str], number: int = signal.SIGKILL) -> None:
        """Sends the signal to all, and returns once they are gone."""
        self.send(names, number)
        deadline = time.monotonic() + self.stop_timeout_s
        if left := [name for name in names if self.runs(name, after_s=max(0, deadline - time.monotonic()))]:
            raise ClusterError(f"{left} did not end")

    def prepare_cuts(self, names: Iterable[str]) -> None:
        """Restarts these processes, each in a group of its own, by which `cut` tells them apart."""
        for name in names:
            self.processes[name]["gid"] = 5000 + list(self.processes).index(name)
            self.stop([name], signal.SIGTERM)
            self.start(name, group=self.processes[name]["gid"])
            time.sleep(1)

    def cut(self, *pairs: Sequence[str]) -> None:
        """Drops the links between each pair, in place of all earlier cuts. No pair heals all. Needs
        `enter_own_network`, `prepare_cuts` and nftables.
        """
        assert "OWN_NETWORK" in os.environ
        ends = [(self.processes[a], self.processes[b]) for pair in pairs for a, b in (pair, pair[::-1])]
        rules = "".join(
            f"meta skgid {caller['gid']} tcp dport {called['address'].rsplit(':', 1)[1]} drop\n"
            for caller, called in ends
            if "gid" in caller and called["role"] in ("node", "approver")
        )
        table = (
            rules and "table inet cuts { chain out { type filter hook output priority 0\n" + rules + "}\n}\n"
        )
        fresh = "table inet cuts {}\ndelete table inet cuts\n"
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=fresh + table)

    def kill_all(self) -> None:
        while self._handles:
            with open(self._handles.popitem()[1], "rb") as handle, contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(handle.fileno(), signal.SIGKILL)
        for child in self.children:
            child.kill()
            child.wait()

    def _hold(self, pid: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._handles[pid] = os.pidfd_open(pid)
