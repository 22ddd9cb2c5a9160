"""rclone's S3 server on the loopback, behind a relay that can slow the way to it, and a feeder that uses it."""

import contextlib
import os
import socket
import subprocess
import threading
from collections.abc import Callable
from typing import Any

from kit import BIN, Cluster, until

STORE, RELAY, FEED, ARCHIVE = 9000, 9001, "127.0.0.1:6601", "s3://bucket/feed"


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def start_store(c: Cluster) -> subprocess.Popen[Any]:
    (c.scratch / "s3/bucket").mkdir(parents=True, exist_ok=True)
    options = [
        "--config",
        c.scratch / "rclone.conf",
        "--addr",
        f"127.0.0.1:{STORE}",
        "--auth-key",
        "test,test",
    ]
    store = c.spawn(["rclone", "serve", "s3", *options, c.scratch / "s3"], stderr=subprocess.DEVNULL)
    until(lambda: listens(STORE), 30, "rclone")
    return store


def start_relay(forward: Callable[[bytes, socket.socket], object]) -> None:
    """Has every later command use it. `forward` passes each piece of a request on to the store."""
    listener = socket.create_server(("127.0.0.1", RELAY))

    def pump(
        source: socket.socket, sink: socket.socket, send: Callable[[bytes, socket.socket], object]
    ) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                send(data, sink)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", STORE))
            except OSError:
                near.close()
                continue
            for way in [(near, far, forward), (far, near, lambda data, sink: sink.sendall(data))]:
                threading.Thread(target=pump, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    os.environ.update(
        AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_ENDPOINT_URL=f"http://127.0.0.1:{RELAY}"
    )


def admit_feeder(c: Cluster, number: int = 1) -> str:
    """Returns its public key."""
    name = f"feeder{number}"
    entry, key = c.scratch / f"{name}.toml", c.scratch / name / "key"
    entry.write_text(c.cli("enrol", "reader", name, "--key", key, check=True).stdout)
    c.enact("add", entry)
    c.enact("feeders", "--add", name)
    return c.cli("key", "show", key, check=True).stdout.strip()


def start_feeder(c: Cluster, archive: object = ARCHIVE, number: int = 1) -> subprocess.Popen[Any]:
    """The first serves consumers at FEED."""
    name, port = f"feeder{number}", 6600 + number
    own = ["--key", f"{name}/key", "--charter", c.dir / "charter", "--data-dir", f"{name}/data"]
    serving = ["--listen", f"127.0.0.1:{port}", "--users", c.dir / "users.toml"]
    log = (c.scratch / f"{name}.log").open("a")
    feeder = c.spawn([BIN / "countersign", "feeder", *own, "--to", archive, *serving], stderr=log)
    until(lambda: listens(port), 30, "the feeder")
    return feeder
