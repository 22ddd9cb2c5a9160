"""Operators' steps from docs/operate/operating.md, for a `dev` cluster of the kit."""

import glob
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from kit import Cluster, Conn, Err, now, until


def must(done: subprocess.CompletedProcess[str]) -> str:
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, done.args[1:]))}: {done.stdout[-600:]}{done.stderr[-600:]}")
    return done.stdout


def draft(c: Cluster, *change: object, allow: Iterable[str] = ()) -> tuple[Path, str]:
    """Drafts a change, and has two operators sign it. Returns the proposal's file, and what the draft
    printed.
    """
    proposal, allowed = (
        c.scratch / f"proposal{time.time_ns()}",
        [word for name in allow for word in ("--allow", name)],
    )
    said = must(c.cli("draft", *change, "--out", proposal, *allowed))
    for key in sorted(glob.glob(f"{c.dir}/keys/op*"))[:2]:
        must(c.cli("sign", proposal, "--charter", c.dir / "charter", "--key", key, *allowed))
    return proposal, said


def enrol(c: Cluster, role: str, name: str, rack: str | None = None, port: int | None = None) -> Path:
    """Makes a new process's key and entry, and tells the kit how to start it. Returns the entry's file."""
    like = c.processes[c.named(role=role)[0]]
    argv = list(like["argv"])
    for option, value in {
        "--key": c.dir / f"keys/{name}.key",
        "--disk-key": c.dir / f"keys/{name}.disk-key",
        "--data-dir": c.dir / f"data/{name}",
        "--log-file": c.dir / f"logs/{name}.log",
        "--run-dir": c.dir / f"run/{name}",
        "--listen": f"127.0.0.1:{port}",
    }.items():
        if option in argv:
            argv[argv.index(option) + 1] = str(value)
    where = ["--rack", rack, "--address", f"127.0.0.1:{port}"] if role in ("node", "approver") else []
    entry = c.scratch / f"{name}.toml"
    entry.write_text(must(c.cli("enrol", role, name, *where, "--key", c.dir / f"keys/{name}.key")))
    c.processes[name] = {
        "name": name,
        "role": role,
        "rack": rack,
        "pid": 2**22 + 1,
        "argv": argv,
        "address": f"127.0.0.1:{port}",
        "data_dir": str(c.dir / f"data/{name}"),
        "log": str(c.dir / f"logs/{name}.log"),
    }
    return entry


def waits(c: Cluster, seconds: int, *more: object) -> subprocess.CompletedProcess[str]:
    return c.cli("wait", *more, "--within", f"{seconds}s")


def patiently(c: Cluster, seconds: float, *words: object, router: int = 0) -> Any:
    """Repeats a command until it gets no error, or time is up. Returns the last reply."""
    start = now()
    while True:
        try:
            conn = c.conn(router)
            reply = conn(*words)
            conn.close()
        except OSError as error:
            reply = Err(error)
        if not isinstance(reply, Err) or now() - start > seconds:
            return reply
        time.sleep(0.2)


def fill(conn: Conn, pairs: Iterable[tuple[object, object]]) -> None:
    """Sets every key, and repeats until each is acknowledged."""
    pairs, start = list(pairs), now()
    while pairs:
        batch, pairs = pairs[:200], pairs[200:]
        pairs += [
            pair
            for pair, reply in zip(batch, conn.pipe([("SET", *pair) for pair in batch]))
            if reply != b"OK"
        ]
        if now() - start > 90:
            raise TimeoutError("set-up: the writes were not acknowledged")


def flip(pid: int, old: bytes, new: bytes) -> int:
    """Changes a value wherever the process holds it in memory, as a fault of its RAM would. Returns how
    often.
    """
    count = 0
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in open(f"/proc/{pid}/maps").read().splitlines():
            span, mode, *_ = line.split()
            start, end = (int(word, 16) for word in span.split("-"))
            if mode.startswith("rw"):
                try:
                    memory.seek(start)
                    data, at = memory.read(min(end - start, 256 << 20)), -1
                except OSError:
                    continue
                while (at := data.find(old, at + 1)) >= 0:
                    memory.seek(start + at)
                    count += memory.write(new) > 0
    return count


def open_dispute(c: Cluster, key: str, altered: str, down: str) -> None:
    """Writes EUR-0001000, stops one voter, and turns the value into EUR-0009000 in another's memory."""
    conn, reader = c.conn(), ["--key", c.dir / "keys/backup.key"]

    def is_disputed() -> bool:
        reply = conn("GET", key)
        assert reply != b"EUR-0009000", "a client got the altered value"
        return str(reply).startswith("DISPUTED")

    time.sleep(2)
    # A repair that came before the dispute would bring a third copy, which outvotes the altered one.
    coordinators = c.named(role="coordinator")
    c.stop([*coordinators, down])
    time.sleep(1.5)
    # The change must hit the value before a checkpoint has saved it, which about one in three does.
    for _ in range(40):
        fill(conn, [(key, "EUR-0001000")])
        time.sleep(0.1)
        flip(c.processes[altered]["pid"], b"EUR-0001000", b"EUR-0009000")
        if any(is_disputed() for _ in range(2)):
            break
    until(
        lambda: is_disputed() and c.ask("disputes", *reader)["disputes"],
        30,
        "the dispute",
    )
    for name in coordinators:
        c.start(name)
