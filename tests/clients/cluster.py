"""Runs `countersign dev` for a test, and clients against it."""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tests.dev import PATIENCE_S, ClusterError, Dev
from tests.launcher import PROGRAMS, Launcher

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = PROGRAMS / "countersign"


def wait_until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)


class Cluster(Dev):
    def __init__(self, folder: Path, routers: int, *arguments: str) -> None:
        super().__init__(PROGRAMS, folder)
        self._launcher = Launcher()
        self._launcher.start(PROGRAM, f"--dir={folder}", f"--routers={routers}", *arguments)
        self.routers = self.describe()

    @property
    def port(self) -> int:
        return int(self.routers[0].rpartition(":")[2])

    def ask(self, *command: str) -> Any:
        return json.loads(self.run(*command, "--json"))

    def split(self, key: str) -> None:
        """Has a range begin at this key. If the range begins to move meanwhile, it is drafted again."""

        def is_submitted() -> bool:
            with contextlib.suppress(ClusterError):
                self.enact("split", key)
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

    def close(self) -> None:
        for child in self.children:
            child.kill()
        self._launcher.close()
        self.kill_all()
