"""Feeders that a script adds to a running cluster as the manual says, and a consumer."""

import contextlib
import os
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from kit import Cluster, Conn, Err, until


def enrol(c: Cluster, *names: str) -> None:
    """Admits these readers, and lists them among the feeders."""
    entries = []
    for name in names:
        entries.append(c.scratch / f"{name}.toml")
        entries[-1].write_text(
            c.cli("enrol", "reader", name, "--key", c.scratch / name / "key", check=True).stdout
        )
    c.enact("add", *entries)
    c.enact("feeders", *[word for name in names for word in ("--add", name)])


def run(c: Cluster, name: str, *more: object, to: object = None, **options: Any) -> subprocess.Popen[Any]:
    """Its log is NAME/log in the scratch folder, and the archive is `archive` there unless `to` is given."""
    home = c.scratch / name
    argv = [c.bin / "countersign", "feeder", "--key", home / "key", "--data-dir", home / "data"]
    argv += [
        "--charter",
        options.pop("charter", c.dir / "charter"),
        "--to",
        to or c.scratch / "archive",
        *more,
    ]
    return c.spawn(argv, stderr=(home / "log").open("a"), **options)


def listen(c: Cluster, port: int) -> tuple[object, ...]:
    return ("--listen", f"127.0.0.1:{port}", "--users", c.dir / "users.toml")


def log(c: Cluster, name: str) -> str:
    path = c.scratch / name / "log"
    return path.read_text() if path.exists() else ""


def manifests(place: Path) -> int:
    return sum(path.is_file() and path.name.isdigit() for path in (place / "beats").rglob("*"))


class Follower:
    """Follows one stream with XREAD. It notes each FEEDGONE, and goes on from the id that it gives."""

    def __init__(self, c: Cluster, address: object, stream: str = "feed:") -> None:
        self.address = address if isinstance(address, str) else f"127.0.0.1:{address}"
        self.password, self.stream, self.last = c.password, stream, "0"
        self.records: list[tuple[str, dict[bytes, bytes]]] = []
        self.marks: list[tuple[str, str]] = []
        self.keys: set[bytes] = set()
        self.gone: list[str] = []
        until(lambda: self.poll() and self.marks, 60, "the feed's first mark")

    def poll(self) -> bool:
        """Reads all that is there. Returns whether the feeder answered."""
        try:
            conn = Conn(self.address, self.password)
            while reply := conn("XREAD", "COUNT", 1000, "STREAMS", self.stream, self.last):
                if isinstance(reply, Err):
                    if not reply.startswith("FEEDGONE"):
                        return False
                    self.gone.append(reply)
                    self.last = reply.split()[-1]
                    continue
                for id_, flat in reply[0][1]:
                    self.last, fields = id_.decode(), dict(zip(flat[::2], flat[1::2]))
                    if b"resolved" in fields:
                        self.marks.append((self.last, fields[b"time"].decode()))
                    else:
                        self.records.append((self.last, fields))
                        self.keys.update(value for name, value in fields.items() if name.startswith(b"key"))
            conn.close()
            return True
        except OSError:
            return False

    def has(self, key: str) -> bool:
        self.poll()
        return key.encode() in self.keys


def s3(c: Cluster, port: int) -> str:
    """Starts rclone's S3 server on the loopback, and returns an archive's place in it."""
    (c.scratch / "s3/bucket").mkdir(parents=True)
    argv = [
        "rclone",
        "serve",
        "s3",
        "--addr",
        f"127.0.0.1:{port}",
        "--auth-key",
        "test,test",
        c.scratch / "s3",
    ]
    c.spawn(argv, stderr=(c.scratch / "s3.log").open("w"))
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
    until(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0, 30, "the S3 server")
    return "s3://bucket/feed"


def link(port: int, to_port: int, bytes_per_s: float = 1e12, delay_s: float = 0) -> tuple[str, str]:
    """A way to that server, on which all uploads together have this rate. Returns a feeder's option for it."""
    listener, turn = socket.create_server(("127.0.0.1", port)), threading.Lock()

    def carry(source: socket.socket, sink: socket.socket, is_upload: bool) -> None:
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 15):
                if is_upload:
                    time.sleep(delay_s)
                    with turn:
                        time.sleep(len(chunk) / bytes_per_s)
                sink.sendall(chunk)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", to_port))
            for ends in ((near, far, True), (far, near, False)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=carry, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return ("--endpoint", f"http://127.0.0.1:{port}")


def limit_inflow(group: int, mbit: int) -> None:
    """Gives all that comes back over the connections which this group's processes open one link of this speed."""
    assert "OWN_NETWORK" in os.environ
    rules = (
        f"meta skgid {group} ct state new ct mark set 1\nct mark 1 ct direction reply meta priority set 1:2"
    )
    table = "table inet slow { chain out { type filter hook output priority 0\n%s\n}\n}\n" % rules
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)
    for command in (
        "qdisc add dev lo root handle 1: htb default 1",
        "class add dev lo parent 1: classid 1:1 htb rate 40gbit quantum 60000",
        f"class add dev lo parent 1: classid 1:2 htb rate {mbit}mbit quantum 60000",
        f"qdisc add dev lo parent 1:2 bfifo limit {max(mbit * 12_000, 500_000)}",
    ):
        subprocess.run(["tc", *command.split()], check=True)
