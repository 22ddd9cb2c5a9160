"""Runs `countersign dev` for a test, and kills and restarts its processes."""

import contextlib
import json
import os
import select
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("COUNTERSIGN_PROGRAMS", ROOT / "target/release")) / "countersign"
PATIENCE_S = 120.0
"""Marks a hang, and is no speed target."""
PORT_BLOCKS = range(16100, 17000, 100)
"""Below the ports that the system gives to outgoing connections, which could take a killed process's own."""
ROUTER_PORTS = 10


def wait_until(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)


def reserve_ports() -> socket.socket:
    """Finds an unused block of ports. Its first stays bound, to keep other test runs away from the rest."""
    for first in PORT_BLOCKS:
        with contextlib.suppress(OSError):
            for port in range(first + 1, first + PORT_BLOCKS.step):
                socket.create_server(("127.0.0.1", port)).close()
            return socket.create_server(("127.0.0.1", first))
    raise OSError(f"no block of ports in {PORT_BLOCKS} is free")


class Cluster:
    def __init__(self, folder: Path, routers: int, *arguments: str) -> None:
        self.folder = folder
        self._reservation = reserve_ports()
        port = self._reservation.getsockname()[1] + 1
        options = {"dir": folder, "routers": routers, "port": port, "base-port": port + ROUTER_PORTS}
        argv = [str(PROGRAM), "dev", *(f"--{name}={value}" for name, value in options.items()), *arguments]
        self._dev = subprocess.Popen(argv, stdout=subprocess.PIPE, text=True)
        self._restarted: list[subprocess.Popen[bytes]] = []
        assert self._dev.stdout
        assert any(line.startswith("ready") for line in self._dev.stdout), "dev ended before it was ready"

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

    def kill(self, name: str) -> None:
        """Sends SIGKILL, and returns once the process is gone."""
        with os.fdopen(os.pidfd_open(self._processes[name]["pid"])) as handle:
            signal.pidfd_send_signal(handle.fileno(), signal.SIGKILL)
            select.select([handle], [], [], PATIENCE_S)

    def restart(self, name: str) -> None:
        with (self.folder / f"{name}.restarted.log").open("ab") as log:
            self._restarted.append(subprocess.Popen(self._processes[name]["argv"], stdout=log, stderr=log))
        self._processes[name]["pid"] = self._restarted[-1].pid

    def close(self) -> None:
        for process in self._restarted:
            process.kill()
            process.wait()
        self._dev.terminate()
        self._dev.communicate()
        self._reservation.close()
