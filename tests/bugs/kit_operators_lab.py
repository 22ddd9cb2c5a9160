"""What the scripts about rebuilds and proposals share."""

import atexit
import os
import subprocess
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from kit import Cluster
from kit_operators import draft, must, waits

SMALL: dict[str, Any] = {"dead_after": "3s", "balance_moves_per_minute": 0, "memory": "128MiB"}
SECOND: dict[str, Any] = {"port": 6500, "base_port": 7500}


def said(done: subprocess.CompletedProcess[str]) -> str:
    return f"exit {done.returncode}: {(done.stdout + done.stderr).strip()}"


def submit(
    c: Cluster, proposal: Path, *more: object, allow: Iterable[str] = ()
) -> subprocess.CompletedProcess[str]:
    return c.cli("submit", proposal, *more, *(word for name in allow for word in ("--allow", name)))


def rebuild(c: Cluster, lost: Sequence[str], allow: Sequence[str] = ()) -> str:
    """Rebuilds as the guide says, once these nodes are stopped. Returns the draft's review."""
    if len(lost) > 2:
        c.enact("waiver", *lost)
    must(waits(c, 40, "--dead", *lost))
    proposal, review = draft(c, "rebuild", *lost, allow=allow)
    must(submit(c, proposal, allow=allow))
    return review


def written(c: Cluster, name: str) -> int:
    """The bytes that a process has written so far."""
    return int(Path(f"/proc/{c.processes[name]['pid']}/io").read_text().split()[3])


def split_file(keys: Iterable[str]) -> Path:
    """A file for `split_keys`, which goes when the script ends."""
    handle, name = tempfile.mkstemp()
    with open(handle, "w") as file:
        file.writelines(f"{key}\n" for key in keys)
    atexit.register(os.unlink, name)
    return Path(name)
