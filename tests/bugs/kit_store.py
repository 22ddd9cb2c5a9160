"""Small things that the scripts in this folder share."""

import atexit
import contextlib
import glob
import os
import shutil
import signal
import subprocess
import time
from typing import Any

from kit import Cluster, Conn, Err, now

TRANSIENT = ("TRYAGAIN", "UNKNOWN", "PARTIAL")


def transient(r: object) -> bool:
    return isinstance(r, Err) and r.startswith(TRANSIENT)


def purger(c: Cluster) -> tuple[str, str]:
    """Returns the login of a user that may use DELRANGE."""
    pw = "purger-password-0123456789"
    done = subprocess.run(
        [
            c.bin / "countersign",
            "user",
            "--users",
            c.dir / "users.toml",
            "add",
            "purger",
            "--delete-spans",
            "--password-stdin",
        ],
        input=pw,
        text=True,
        capture_output=True,
    )
    assert done.returncode == 0, done.stderr
    c.send(c.named(role="router"), signal.SIGHUP)
    time.sleep(0.5)
    if "NOPERM" in str(Conn(c.routers[0], "purger", pw)("DELRANGE", "\xff0", "\xff1")):
        c.enact("purgers", *[w for n in c.named(role="router") for w in ("--add", n)])
        time.sleep(1)
    return ("purger", pw)


def mem(c: Cluster, name: str, field: str = "VmHWM") -> int:
    try:
        return (
            int(
                next(
                    line
                    for line in open(f"/proc/{c.processes[name]['pid']}/status")
                    if line.startswith(field)
                ).split()[1]
            )
            // 1024
        )
    except Exception:
        return -1


def reset_peak(c: Cluster, name: str) -> None:
    open(f"/proc/{c.processes[name]['pid']}/clear_refs", "w").write("5")


def evict(folder: object) -> None:
    """Has the kernel drop these tables from its page cache, as it does when the data outgrows the machine's
    memory.
    """
    for f in glob.glob(f"{folder}/store/*.table"):
        try:
            fd = os.open(f, os.O_RDONLY)
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
            os.close(fd)
        except OSError:
            pass


def du(path: str) -> int:
    n = 0
    for d, _, fs in os.walk(path):
        for f in fs:
            with contextlib.suppress(OSError):
                n += os.stat(f"{d}/{f}").st_blocks * 512
    return n >> 20


def retry(r: Conn, *w: object, secs: float = 60) -> Any:
    t = now()
    while transient(x := r(*w)) and now() - t < secs:
        time.sleep(0.05)
    return x


def own_disk(c: Cluster, name: str, mib: int) -> None:
    """Restarts a node with its data on a tmpfs of this size."""
    folder = c.processes[name]["data_dir"]
    c.stop([name], signal.SIGTERM)
    os.rename(folder, folder + ".0")
    os.mkdir(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", folder], check=True)
    atexit.register(
        lambda: (
            subprocess.run(["umount", "-l", folder]),
            os.environ.get("KEEP") or shutil.rmtree(c.scratch, ignore_errors=True),
        )
    )
    subprocess.run(["cp", "-a", folder + ".0/.", folder], check=True)
    c.start(name)
    time.sleep(1)


def free(c: Cluster, name: str) -> int:
    disk = os.statvfs(c.processes[name]["data_dir"])
    return disk.f_bavail * disk.f_frsize >> 20


def problems(c: Cluster) -> list[str]:
    return [problem["code"] for problem in c.ask("health")["problems"]]


def full_nodes(c: Cluster) -> list[str]:
    return [node["name"] for node in c.ask("status")["nodes"] if (node.get("stats") or {}).get("disk_full")]
