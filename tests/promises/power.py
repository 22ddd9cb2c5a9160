"""Disks that lose what was not synced, and a cluster whose processes each have one. Needs root.

Nodes write past the page cache, so it is not enough to stop a file system without flushing it: those writes
have reached the drive. So each drive is a file in a second file system, whose page cache plays the drive's
own. Only a flush empties it, and a cut stops that file system first.
"""

import contextlib
import fcntl
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tests.dev import PATIENCE_S, ClusterError

from .testbed import Testbed

SHUT_DOWN = 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)
"""`EXT4_IOC_SHUTDOWN` and `EXT4_GOING_FLAGS_NOLOGFLUSH`."""
SHIM = Path(__file__).parents[2] / "verify/faults/src/shim.c"
SYNC_MS = 2
"""Each sync first waits this long, so that a cut finds some that have yet to happen."""


def _run(*argv: object) -> None:
    subprocess.run(list(map(str, argv)), check=True)


class Disk:
    """A file system at `path`."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / "disk"
        cache = folder / "cache"
        self._layers = [(folder / "platters", cache), (cache / "drive", self.path)]
        for (image, point), size in zip(self._layers, ("2G", "1G"), strict=True):
            point.mkdir(parents=True)
            _run("truncate", "-s", size, image)
            _run("mkfs.ext4", "-q", "-m0", "-N4096", "-Elazy_itable_init,lazy_journal_init,nodiscard", image)
            _run("mount", "-o", "loop,noinit_itable", image, point)
        self.sync()

    def sync(self) -> None:
        _run("sync", "-f", *(point for _, point in reversed(self._layers)))

    def checksums(self) -> dict[Path, int]:
        return {file: zlib.crc32(file.read_bytes()) for file in self.path.rglob("*") if file.is_file()}

    def cut(self) -> None:
        for image, point in self._layers:
            handle = os.open(point, os.O_RDONLY)
            device = os.fstat(handle).st_dev
            behind = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            assert behind.read_text().strip() == str(image), "this must never stop another file system"
            fcntl.ioctl(handle, SHUT_DOWN, WITHOUT_FLUSHING)
            os.close(handle)

    def unmount(self) -> None:
        deadline = time.monotonic() + PATIENCE_S
        for _, point in reversed(self._layers):
            while subprocess.run(["umount", point], capture_output=True).returncode:
                if time.monotonic() > deadline:
                    raise ClusterError(f"{point} stays busy")
                time.sleep(0.02)

    def power_on(self) -> None:
        self.unmount()
        for image, point in self._layers:
            _run("mount", "-o", "loop,noinit_itable", image, point)


def prove_that_a_cut_loses_just_the_unsynced(disk: Disk) -> None:
    """Overwrites a synced file, both through the page cache and past it, and makes a file with no sync."""
    file, block = disk.path / "proof", mmap.mmap(-1, mmap.PAGESIZE)
    file.write_bytes(bytes(3 * len(block)))
    disk.sync()
    plain, direct = os.open(file, os.O_WRONLY), os.open(file, os.O_WRONLY | os.O_DIRECT)
    block[0] = 1
    os.pwrite(direct, block, 0)
    os.fdatasync(direct)
    os.pwrite(direct, block, len(block))
    os.pwrite(plain, block, 2 * len(block))
    (disk.path / "unsynced").touch()
    os.close(plain)
    os.close(direct)
    before = list(file.read_bytes()[:: len(block)])
    disk.cut()
    disk.power_on()
    after = list(file.read_bytes()[:: len(block)])
    if (before, after) != ([1, 1, 1], [1, 0, 0]) or (disk.path / "unsynced").exists():
        raise ClusterError(f"synced, direct and cached writes were {before}, and {after} after a cut")
    print("a cut kept a synced write, and lost a direct one, a cached one and a new file", flush=True)


class PoweredTestbed(Testbed):
    """Needs `enter_own_network`, whose mounts end with this process. The backup and the feed's archive are
    on the feeder's disk.
    """

    disks: dict[str, Disk]
    _environment: dict[str, str]

    def give_out_disks(self, ignoring_syncs: bool) -> None:
        """Restarts every process on a disk of its own, and in a group of its own for `cut`."""
        shelf = self.dir.parent / "disks"
        shelf.mkdir()
        _run("mount", "-t", "tmpfs", "none", shelf)
        prove_that_a_cut_loses_just_the_unsynced(Disk(shelf / "proof"))
        self._environment = os.environ | {"LD_PRELOAD": str(shelf / "shim.so")}
        self._environment |= {
            "FAULT_CALLS": "fsync fdatasync",
            "FAULT_EFFECT": str(SYNC_MS),
            "FAULT_PATH": "",
        }
        if ignoring_syncs:
            (shelf / "lie.c").write_text("int fdatasync(int file) { return 0; }\n")
        _run(
            "cc",
            "-O1",
            "-shared",
            "-fPIC",
            "-o",
            shelf / "shim.so",
            shelf / "lie.c" if ignoring_syncs else SHIM,
        )
        with ThreadPoolExecutor(8) as pool:
            disks = pool.map(Disk, (shelf / name for name in self.processes))
            self.disks = dict(zip(self.processes, disks, strict=True))
        with self.killed(*self.processes, by=signal.SIGTERM):
            for number, (name, process) in enumerate(self.processes.items()):
                argv, disk = process["argv"], self.disks[name]
                for flag in {"--data-dir", "--to"} & set(argv):
                    at = argv.index(flag) + 1
                    argv[at] = str(shutil.move(argv[at], disk.path / flag.strip("-")))
                process |= {"data_dir": argv[argv.index("--data-dir") + 1], "gid": 5000 + number}
                disk.sync()
        self.backup = self.disks["feeder1"].path / "backup"

    def start(self, name: str, *more: object, **options: Any) -> subprocess.Popen[Any]:
        return super().start(name, *more, env=self._environment, **options)

    def list_processes_for_drills(self) -> None:
        listing = self.dir / "cluster.json"
        fields = json.loads(listing.read_text())
        for process in fields["processes"]:
            process |= {field: self.processes[process["name"]][field] for field in ("pid", "argv")}
        listing.write_text(json.dumps(fields))

    @contextlib.contextmanager
    def dark(self, *names: str) -> Iterator[None]:
        """A machine without power closes no connection, so the processes are killed only as it returns."""
        disks = [self.disks[name] for name in names]
        with self.outage(list(names)), ThreadPoolExecutor(len(names)) as pool:
            self.send(names, signal.SIGSTOP)
            before = list(pool.map(_cut, disks))
            yield
            with self.killed(*names):
                after = list(pool.map(_power_on, disks))
                for name in set(names) & set(self.named(role="node")):
                    self.lose_page(name)
        lost = [
            str(file) for old, new in zip(before, after, strict=True) for file, _ in old.items() - new.items()
        ]
        self.events.add("power", names=names, files_that_lost_writes=lost)

    def _confine(self, name: str) -> None:
        """No strain confines these."""


def _cut(disk: Disk) -> dict[Path, int]:
    checksums: dict[Path, int] = {}
    with contextlib.suppress(FileNotFoundError):  # A call that was under way has removed a file.
        checksums = disk.checksums()
    disk.cut()
    return checksums


def _power_on(disk: Disk) -> dict[Path, int]:
    disk.power_on()
    return disk.checksums()
