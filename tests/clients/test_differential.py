"""Seeded random pipelines of the shared commands must get the same replies from Countersign and Valkey.

Each sequence uses two connections, so that one can disturb what the other watches. Half of the keys
share a tag, and each of the others is a tag of its own, in another range.
"""

import contextlib
import os
import random
import re
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import pytest

from cluster import Cluster, wait_until
from wire import Connection, Reply, Request

T = TypeVar("T")

SEEDS = int(os.environ.get("DIFFERENTIAL_SEEDS", "20"))
PIPELINES_PER_SEED = 150
VALKEY_PASSWORD = "differential"

INTEGERS = [b"%d" % number for number in (0, 1, -1, 2, 7, 2**63 - 1, 2**63 - 2, -(2**63), 1 - 2**63, 2**62)]
ALMOST_INTEGERS = [
    b"9223372036854775808",
    b"-9223372036854775809",
    b"01",
    b"+1",
    b"-0",
    b" 1",
    b"1.0",
    b"1\0",
]
VALUES = [*INTEGERS, *INTEGERS, *ALMOST_INTEGERS, b"", b"text", b"\r\n\0\xff", b"x" * 20_000]
NAMES = [b"", b"a", b"b", b"ab", b"a*", b"]", b"\0\r\n"]
PATTERN_PARTS = [
    b"*",
    b"*",
    b"?",
    b"a",
    b"b",
    b"[a-b]",
    b"[^a]",
    b"[b-a",
    b"\\*",
    b"[\\]]",
    b"\\",
    b"[]",
    b"[^",
]

WORDED_DIFFERENTLY = re.compile(rb"ERR unknown command|ERR Command(?= .*not allowed inside a transaction)")


class Workload:
    def __init__(self, name: str) -> None:
        self._random = random.Random(name)
        self.prefixes = [b"{%b}" % name.encode(), b"%b:" % name.encode()]
        self._tagged = [self.prefixes[0] + key for key in NAMES]
        self._all = self._tagged + [self.prefixes[1] + key for key in NAMES]

    def pipeline(self) -> list[Request]:
        requests: list[Request] = []
        for _ in range(self._random.choice([1, 1, 3, 12])):
            requests += self._transaction() if self._random.random() < 0.2 else [self._command(self._all)]
        if self._random.random() < 0.3:
            requests.append([b"WATCH", *self._some(self._one_tag_or_all())])
        return requests

    def pattern(self) -> bytes:
        return self._random.choice(self.prefixes) + b"".join(self._some(PATTERN_PARTS))

    def _transaction(self) -> list[Request]:
        keys = self._one_tag_or_all()
        queued = [self._command(keys) for _ in range(self._random.randint(0, 4))]
        if self._random.random() < 0.1:
            queued.append(self._random.choice([[b"MULTI"], [b"WATCH", self._tagged[0]]]))
        ending = self._random.choices([[b"EXEC"], [b"DISCARD"], [b"EXEC", b"now"]], [18, 2, 1])
        return [[b"MULTI"], *queued, *ending, *self._random.choices(ending, k=self._random.random() < 0.05)]

    def _command(self, keys: list[bytes]) -> Request:
        draw = self._random
        key, value = draw.choice(keys), draw.choice(VALUES)
        options = [[b"NX"], [b"xx"], [b"GET"], [b"get"], [b"IFEQ", draw.choice(VALUES)], [b"BOGUS"]]
        pairs = [word for paired in self._some(keys) for word in (paired, draw.choice(VALUES))]
        request = draw.choice(
            [
                [draw.choice([b"GET", b"get", b"INCR", b"DECR"]), key],
                [draw.choice([b"TYPE", b"STRLEN", b"GETDEL"]), key],
                [draw.choice([b"INCRBY", b"DECRBY"]), key, value],
                [draw.choice([b"SET", b"SETNX", b"DELIFEQ", b"GETSET"]), key, value],
                [b"SET", key, value, *(word for option in self._some(options) for word in option)],
                [draw.choice([b"DEL", b"UNLINK", b"EXISTS", b"MGET"]), *self._some(keys)],
                [draw.choice([b"MSET", b"MSETNX"]), *pairs],
                draw.choice(
                    [[b"PING"], [b"PING", value], [b"ECHO", value], [b"UNWATCH"], [b"NONSENSE", key]]
                ),
            ]
        )
        return draw.choices([request, request[:-1] or request, [*request, key]], [30, 1, 1])[0]

    def _one_tag_or_all(self) -> list[bytes]:
        return self._random.choice([self._tagged, self._all])

    def _some(self, choices: list[T]) -> list[T]:
        return self._random.choices(choices, k=self._random.randint(1, 3))


@pytest.fixture(scope="module")
def valkey(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """The Unix socket of a private Valkey server."""
    path = tmp_path_factory.mktemp("valkey") / "socket"
    options = ["--port", "0", "--unixsocket", str(path), "--save", "", "--requirepass", VALKEY_PASSWORD]
    with subprocess.Popen(["valkey-server", *options], cwd=path.parent, stdout=subprocess.DEVNULL) as server:
        try:
            wait_until("Valkey listens", path.exists)
            yield path
        finally:
            server.terminate()


@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize("seed", range(SEEDS))
def test_replies_agree_with_valkey(cluster: Cluster, valkey: Path, seed: int, protocol: int) -> None:
    workload = Workload(f"resp{protocol}seed{seed}")
    turns = random.Random(seed)
    with contextlib.ExitStack() as stack:
        clients = [
            connect_to_both(stack, router, cluster.password, valkey, protocol) for router in cluster.routers
        ]
        for _ in range(PIPELINES_PER_SEED):
            ours, theirs = turns.choice(clients)
            requests = workload.pipeline()
            for request, our, their in zip(
                requests, ours.pipeline(requests), theirs.pipeline(requests), strict=True
            ):
                assert comparable(our) == comparable(their), f"{request!r:.500} in {requests!r:.2000}"
            if turns.random() < 0.2:
                pattern = workload.pattern()
                assert scan(ours, pattern, count=3) == scan(theirs, pattern, count=1000), pattern
        assert ours.pipeline([[b"DBSIZE"]]) == theirs.pipeline([[b"DBSIZE"]])


def connect_to_both(
    stack: contextlib.ExitStack, router: str, password: str, valkey: Path, protocol: int
) -> tuple[Connection, Connection]:
    host, _, port = router.rpartition(":")
    ours = Connection(socket.create_connection((host, int(port))), password, protocol)
    stack.callback(ours.close)
    stream = socket.socket(socket.AF_UNIX)
    stream.connect(str(valkey))
    theirs = Connection(stream, VALKEY_PASSWORD, protocol)
    stack.callback(theirs.close)
    return ours, theirs


def comparable(reply: Reply) -> Reply:
    """Replies must match byte for byte, but for the endings of two errors."""
    marker, contents = reply
    if marker == b"-" and isinstance(contents, bytes) and (start := WORDED_DIFFERENTLY.match(contents)):
        return marker, start.group()
    return reply


def scan(connection: Connection, pattern: bytes, count: int) -> set[bytes]:
    """Cursors and order are each server's own, so only whole scans are compared."""
    keys: set[bytes] = set()
    cursor = b"0"
    while True:
        match connection.pipeline([[b"SCAN", cursor, b"MATCH", pattern, b"COUNT", b"%d" % count]]):
            case [(b"*", [(b"$", bytes(cursor)), (b"*", list(found))])]:
                keys.update(key for _, key in found if isinstance(key, bytes))
            case other:
                pytest.fail(f"SCAN replied {other!r}")
        if cursor == b"0":
            return keys
