"""Starts clusters through `countersign-launch`, which `verify/testkit` builds and describes."""

import json
import os
import subprocess
from pathlib import Path

PROGRAMS = Path(
    os.environ.get("COUNTERSIGN_PROGRAMS", Path(__file__).parent.parent / "target/release")
).resolve()


class Launcher:
    """Holds the ports of one cluster, which may be stopped and started again. Closing it ends the cluster."""

    def __init__(self, programs: Path = PROGRAMS, environment: dict[str, str] | None = None) -> None:
        self._process = subprocess.Popen(
            programs / "countersign-launch",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=environment,
        )

    def start(self, program: Path, *flags: str) -> None:
        """Runs `dev`, and returns once every range serves."""
        self._ask([str(program), "dev", *flags])

    def stop(self) -> None:
        self._ask([])

    def close(self) -> None:
        self._process.communicate()

    def _ask(self, command: list[str]) -> None:
        assert self._process.stdin
        assert self._process.stdout
        print(json.dumps(command), file=self._process.stdin, flush=True)
        if not self._process.stdout.readline():
            raise ChildProcessError(f"the launcher failed at {command or 'the stop'}")
