"""Operators' steps, and wrong dates, for the scripts about the command log."""

import glob
import os
import struct
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from kit import Cluster, now, until
from kit_faults import shifted_date

CONTROL = bool(os.environ.get("CONTROL"))
T0 = now()


def log(*words: object) -> None:
    print(f"[{now() - T0:5.1f}]", *words, flush=True)


def must(done: subprocess.CompletedProcess[str]) -> str:
    if done.returncode:
        raise RuntimeError(f"{done.args[1:]}: {done.stdout}{done.stderr}")
    return done.stdout


def prepare(c: Cluster, *change: object, allow: Iterable[str] = ()) -> Path:
    """Drafts a change and has two operators sign it. Returns the proposal's file."""
    proposal, allowed = (
        c.scratch / f"proposal{time.time_ns()}",
        [word for name in allow for word in ("--allow", name)],
    )
    must(c.cli("draft", *change, "--out", proposal, *allowed))
    for key in sorted(glob.glob(f"{c.dir}/keys/op*"))[:2]:
        must(c.cli("sign", proposal, "--charter", c.dir / "charter", "--key", key, *allowed))
    return proposal


def enrol_approver(c: Cluster, name: str) -> Path:
    """Makes a new approver's key and entry, so that `c.start(name)` runs it. Returns the entry's file."""
    port = 7900 + int(name[1:])
    entry = c.scratch / f"{name}.toml"
    entry.write_text(
        must(
            c.cli(
                "enrol",
                "approver",
                name,
                "--rack",
                f"control{name[1:]}",
                "--address",
                f"127.0.0.1:{port}",
                "--key",
                c.dir / "keys" / f"{name}.key",
            )
        )
    )
    data, log_file = c.dir / "data" / name, c.dir / "logs" / f"{name}.log"
    argv = [
        "countersign",
        "approver",
        "--key",
        c.dir / "keys" / f"{name}.key",
        "--charter",
        c.dir / "charter",
        "--data-dir",
        data,
        "--log-file",
        log_file,
    ]
    c.processes[name] = {
        "name": name,
        "role": "approver",
        "pid": 2**22 + 1,
        "argv": argv,
        "data_dir": str(data),
        "log": str(log_file),
        "address": f"127.0.0.1:{port}",
    }
    return entry


def status(c: Cluster) -> Any:
    try:
        return c.ask("status")
    except RuntimeError:
        return {}


def alerts(c: Cluster) -> list[tuple[Any, ...]]:
    return [(a["kind"], a["culprit"], a["count"], a["reporters"], a["detail"][:170]) for a in c.ask("alerts")]


def grow_log(c: Cluster, blocks: int) -> None:
    """Makes the log this much longer, by amendments that change nothing."""
    for _ in range(blocks):
        c.enact("acknowledge")


def holds_within(condition: Callable[[], object], seconds: float) -> bool:
    try:
        until(lambda: condition() or time.sleep(0.3), seconds, "")
        return True
    except TimeoutError:
        return False


class Dates:
    """`env(name)` is the environment of a process whose date `set(name, seconds)` shifts, also while it runs."""

    def __init__(self, folder: Path | str) -> None:
        self.folder = Path(folder)

    def set(self, name: str, seconds: float) -> None:
        fd = os.open(self.folder / f"{name}.date", os.O_WRONLY | os.O_CREAT)
        os.pwrite(fd, struct.pack("q", int(seconds)), 0)
        os.close(fd)

    def env(self, name: str) -> dict[str, str]:
        if not (self.folder / f"{name}.date").exists():
            self.set(name, 0)
        return shifted_date(self.folder / f"{name}.date")
