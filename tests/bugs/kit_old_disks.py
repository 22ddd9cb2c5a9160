"""Disks that are put back from backups, and the writes that a vouch then drops."""

import shutil
import signal
import time
from pathlib import Path

from kit import Cluster, Conn, Err, now, until, verdict
from kit_tables import readable

KEY = "key:f0000000"


def lose_depots(c: Cluster, approvers: list[str]) -> None:
    """Kills the approvers, and takes their deposits and all that shows how far nodes' disks have got."""
    c.stop(approvers)
    for name in approvers:
        shutil.rmtree(Path(c.processes[name]["data_dir"]) / "wal")
        (Path(c.processes[name]["data_dir"]) / "files/marks.file").unlink(missing_ok=True)


def vouch_for_old_disk(c: Cluster, r: Conn, approvers: list[str]) -> None:
    """Puts n1 back from a backup after a write to `balance` that these approvers forget. Ends with the verdict."""
    data, backup = c.processes["n1"]["data_dir"], c.scratch / "backup"
    whole = lambda: c.ask("status")["under_replicated"] == 0
    c.stop(["n1"], signal.SIGTERM)
    witnessed = [Path(c.processes[name]["data_dir"]) / "files/witnessed.file" for name in approvers]
    earlier_starts = {path: path.read_bytes() for path in witnessed}
    shutil.copytree(data, backup, ignore=shutil.ignore_patterns("reserve*"))
    c.start("n1")
    time.sleep(3)
    c.stop(["n2"], signal.SIGTERM)
    until(lambda: r("SET", "balance", "new") == b"OK", 20, "a write on n1 and n3")
    time.sleep(2)
    c.stop(["n1", "n3"])  # n1's machine is lost and is restored from its backup. n3 stays dark.
    lose_depots(c, approvers)
    for path, contents in earlier_starts.items():
        path.write_bytes(contents)
    shutil.rmtree(data)
    shutil.rmtree(c.dir / "run" / "n1", ignore_errors=True)
    shutil.copytree(backup, data)
    for name in [*approvers, "n2", "n1"]:
        c.start(name)
    time.sleep(6)
    kinds = lambda: sorted({alert["kind"] for alert in c.ask("alerts")})
    is_reported = "disk-old" in kinds()
    print("alerts:", kinds(), "\n" + c.cli("health").stdout)
    print("before a vouch: GET ->", r("GET", "balance"))
    until(
        lambda: "just started" not in c.cli("draft", "vouch", "--out", c.scratch / f"trial{now()}").stderr,
        60,
        "the approvers",
    )
    try:
        c.enact("vouch")
    except RuntimeError as error:
        print("vouch:", error)
    start, reply = now(), Err()
    while isinstance(reply, Err) and now() - start < 10:
        reply = r("GET", "balance")
    c.start("n3")
    until(lambda: not isinstance(r("GET", "balance"), Err) and whole(), 60, "whole again")
    final = r("GET", "balance")
    verdict(
        is_reported and reply != b"old" and final == b"new",
        f"disk-old reported: {is_reported}; acknowledged 'new'; after the vouch read {reply!r}, and with n3 back {final!r}; alerts {kinds()}",
    )


def drop_a_write(c: Cluster) -> str:
    """Has a range go on without an acknowledged write. Returns the stopped node that alone holds it."""
    r, status = c.conn(), lambda: c.ask("status")
    assert r("SET", KEY, "old") == b"OK"
    lagging, a, dark = c.ask("locate", KEY)["voters"]
    c.enact("hold", lagging, a, "--for", "1h")
    c.stop([lagging], signal.SIGTERM)
    until(lambda: r("SET", KEY, "old") == b"OK", 10, "a write")
    time.sleep(1.5)
    wal, backup = Path(c.processes[a]["data_dir"]) / "wal", c.scratch / "wal-before"
    shutil.copytree(wal, backup)
    assert r("SET", KEY, "new") == b"OK"
    c.stop([a, dark])
    # They would find the disk old, and no vouch covers such a disk.
    lose_depots(c, approvers := c.named(role="approver"))
    shutil.rmtree(wal)
    shutil.copytree(backup, wal)
    shutil.rmtree(c.dir / "run" / a)
    for name in [*approvers, lagging, a]:
        c.start(name)
    until(lambda: c.cli("status").returncode == 0, 15, "the approvers listen")
    until(
        lambda: any(node["stats"] and node["stats"]["unproved"] for node in status()["nodes"]), 15, "WAITING"
    )
    time.sleep(1)
    c.enact("vouch")
    until(lambda: r("GET", KEY) == b"old", 20, "service without the write")
    return str(dark)


def keep_a_dropped_write(c: Cluster) -> str:
    """Returns a running node that keeps a dropped write."""
    dark = drop_a_write(c)
    c.start(dark)
    kept = lambda: c.cli("kept", dark, "--key", c.dir / "keys/backup.key").stdout
    until(lambda: '"new"' in kept(), 40, "the kept write")
    print("kept:", kept().strip())

    return dark


def retire_with_kept_write(c: Cluster, dark: str) -> None:
    """Retires that node with no slip, and starts it. Ends with the verdict."""
    try:
        c.enact("retire", dark)
    except RuntimeError as error:
        verdict("--allow kept" in str(error), str(error).strip())
    c.start(dark)
    time.sleep(10)
    files = [path for path in Path(c.processes[dark]["data_dir"]).rglob("*") if path.is_file()]
    print(
        *[line for line in Path(c.processes[dark]["log"]).read_text().splitlines() if "eras" in line],
        sep="\n",
    )
    holds = any(KEY.encode() in readable(path) for path in files)
    verdict(holds, f"retired with no slip; its folder now has {[path.name for path in files]}")
