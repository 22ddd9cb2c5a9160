"""Runs `countersign dev` for a test, and kills and restarts its processes."""

import contextlib
import json
import os
import select
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tests.launcher import PROGRAMS, Launcher

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = PROGRAMS / "countersign"
PATIENCE_S = 120.0
"""Marks a hang, and is no speed target."""


def wait_until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)


class Cluster:
    def __init__(self, folder: Path, routers: int, *arguments: str) -> None:
        self.folder = folder
        self._launcher = Launcher()
        self._launcher.start(PROGRAM, f"--dir={folder}", f"--routers={routers}", *arguments)
        self._restarted: list[subprocess.Popen[bytes]] = []

        described = json.loads((folder / "cluster.json").read_text())
        self.password: str = described["password"]
        self.routers: list[str] = described["routers"]
        self._processes: dict[str, Any] = {process["name"]: process for process in described["processes"]}

    @property
    def port(self) -> int:
        return int(self.routers[0].rpartition(":")[2])

    def names(self, role: str) -> list[str]:
        return [name for name, process in self._processes.items() if process["role"] == role]

    def ask(self, *command: str) -> Any:
        argv = [str(PROGRAM), *command, "--dir", str(self.folder), "--json"]
        return json.loads(subprocess.run(argv, stdout=subprocess.PIPE, check=True).stdout)

    def split(self, key: str) -> None:
        """Has a range begin at this key. If the range begins to move meanwhile, it is drafted again."""

        def is_submitted() -> bool:
            proposal = str(self.folder / f"split-{time.time_ns()}")
            with contextlib.suppress(subprocess.CalledProcessError):
                self.ask("draft", "split", key, "--out", proposal)
                for operator in sorted(self.folder.glob("keys/op*"))[:2]:
                    signing = ("sign", proposal, f"--charter={self.folder}/charter", f"--key={operator}")
                    subprocess.run([PROGRAM, *signing], stdout=subprocess.DEVNULL, check=True)
                self.ask("submit", proposal)
                return True
            return False

        wait_until(f"a split at {key} is ordered", is_submitted)

    def run_client(self, *argv: str, stdin: bytes = b"") -> str:
        """Runs a client, which finds the port and password in its environment. Returns what it printed."""
        environment = os.environ | {"PORT": str(self.port), "REDISCLI_AUTH": self.password}
        ended = subprocess.run(
            argv, input=stdin, env=environment, capture_output=True, timeout=PATIENCE_S, check=False
        )
        printed = (ended.stdout + ended.stderr).decode()
        assert ended.returncode == 0, printed
        return printed

    def kill(self, name: str, number: int = signal.SIGKILL) -> None:
        """Sends the signal, and returns once the process is gone."""
        with os.fdopen(os.pidfd_open(self._processes[name]["pid"])) as handle:
            signal.pidfd_send_signal(handle.fileno(), number)
            select.select([handle], [], [], PATIENCE_S)

    def send_signal(self, name: str, number: int) -> None:
        os.kill(self._processes[name]["pid"], number)

    def restart(self, name: str, *more_arguments: str) -> None:
        argv = [*self._processes[name]["argv"], *more_arguments]
        with (self.folder / f"{name}.restarted.log").open("ab") as log:
            self._restarted.append(subprocess.Popen(argv, stdout=log, stderr=log))
        self._processes[name]["pid"] = self._restarted[-1].pid

    def close(self) -> None:
        for process in self._restarted:
            process.kill()
            process.wait()
        self._launcher.close()
