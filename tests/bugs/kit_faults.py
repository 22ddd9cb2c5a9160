"""Faults of one process's disk or date. Each function returns the environment to start the process with."""

import os
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Literal

SOURCE = Path(__file__).resolve().parents[2] / "verify/faults/src/shim.c"
# It is built before a script's story begins, so as to take none of its time, and in memory, so as to leave no file.
LIBRARY = f"/proc/{os.getpid()}/fd/{os.memfd_create('shim.so')}"
subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", LIBRARY, SOURCE, "-ldl"], check=True)


def preloaded(**rule: object) -> dict[str, str]:
    given = {f"FAULT_{name.upper()}": str(value) for name, value in rule.items() if value is not None}
    return {**os.environ, "LD_PRELOAD": LIBRARY, **given}


def faulty_disk(
    calls: Literal["pread", "pwrite", "written", "fdatasync", "fsync fdatasync"],
    effect: Literal["fails", "hangs"] | int,
    path: Path | str = "",
    at: int | None = None,
    during: Path | None = None,
    cold: bool = False,
) -> dict[str, str]:
    """These calls fail with EIO, hang, or take so many milliseconds more. `written` is the end of a `pwrite`.

    That holds for files whose path contains `path`, and for calls that touch the offset `at`. It holds while the file
    `during` exists, and the path must then contain that file's text too. With `cold`, nothing is in the page cache.
    """
    assert during or effect != "hangs"
    return preloaded(calls=calls, effect=effect, path=path, at=at, during=during, cold=cold or None)


def bad_sector(table: Path, at: int, during: Path | None = None) -> dict[str, str]:
    return faulty_disk("pread", "fails", table, at, during, cold=True)


def shifted_date(offset: Path) -> dict[str, str]:
    """The date, and no steady clock, is ahead by the seconds in this file of eight bytes, which may change."""
    return preloaded(date=offset)


def movable_date(offset: Path, seconds: int = 0) -> tuple[dict[str, str], Callable[[int], None]]:
    """Makes that file too, and also returns a function that changes how many seconds the date is ahead."""

    def shift(seconds: int) -> None:
        with offset.open("r+b") as file:
            file.write(struct.pack("q", seconds))

    offset.touch()
    shift(seconds)
    return shifted_date(offset), shift
