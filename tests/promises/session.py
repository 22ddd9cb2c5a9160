"""A bare RESP client that never resends, and writes down every exchange."""

import bisect
import hashlib
import itertools
import json
import random
import socket
import time
from io import BufferedReader
from pathlib import Path

from .record import LOST, Command, Reply

TIMEOUT_S = 15.0
LONGEST_KEPT = 100
"""Longer strings are recorded as a digest."""


class Session:
    """After a lost connection, the next batch goes to a router drawn afresh."""

    def __init__(self, name: str, routers: dict[str, str], password: str, folder: Path, seed: int) -> None:
        self.name = name
        self.user = "default"
        self.random = random.Random(f"{seed} {name}")
        self._routers = routers
        self._password = password
        self._file = (folder / f"client-{name}.jsonl").open("a")
        self._link: tuple[str, socket.socket, BufferedReader] | None = None
        self._connections = 0

    def send(self, *commands: Command, torn_s: float = 0) -> list[Reply]:
        """Sends one pipeline. With no router to reach, nothing is sent or recorded.

        With `torn_s`, it stops for that long at a random byte after the first command. The commands that
        are not whole by then count as sent when it goes on.
        """
        try:
            router, stream, reader = self._link or self._connect()
        except OSError:
            self.hang_up()
            time.sleep(0.05)
            return [{"error": LOST} for _ in commands]
        answers: list[tuple[Reply, float]] = []
        sent = [time.monotonic()] * len(commands)
        try:
            unsent = b"".join(map(_encode, commands))
            if torn_s:
                tear = self.random.randint(len(_encode(commands[0])), len(unsent))
                stream.sendall(unsent[:tear])
                unsent = unsent[tear:]
                time.sleep(torn_s)
                whole = bisect.bisect_right(
                    list(itertools.accumulate(map(len, map(_encode, commands)))), tear
                )
                sent[whole:] = [time.monotonic()] * (len(commands) - whole)
            stream.sendall(unsent)
            for _ in commands:
                answers.append((_read(reader), time.monotonic()))
        except OSError as failure:
            lost: Reply = {"error": LOST, "text": str(failure)}
            answers += [(lost, time.monotonic())] * (len(commands) - len(answers))
            self.hang_up()
        for command, since, (reply, done) in zip(commands, sent, answers, strict=True):
            fields = [self.name, self._connections, router, since, done, list(map(_shorten, command)), reply]
            print(json.dumps(fields), file=self._file)
        return [reply for reply, _ in answers]

    def hang_up(self) -> None:
        if self._link:
            _, stream, reader = self._link
            reader.close()
            stream.close()
        self._link = None

    def close(self) -> None:
        self.hang_up()
        self._file.close()

    def _connect(self) -> tuple[str, socket.socket, BufferedReader]:
        router = self.random.choice(list(self._routers))
        host, port = self._routers[router].split(":")
        stream = socket.create_connection((host, int(port)), TIMEOUT_S)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        reader = stream.makefile("rb")
        self._link = router, stream, reader
        self._connections += 1
        stream.sendall(_encode(["HELLO", self.random.choice("23"), "AUTH", self.user, self._password]))
        greeting = _read(reader)
        assert isinstance(greeting, list), f"{router} refused the login: {greeting}"
        return self._link


def _shorten(text: str) -> str:
    return text if len(text) <= LONGEST_KEPT else "#" + hashlib.sha256(text.encode()).hexdigest()[:16]


def _encode(command: Command) -> bytes:
    return (f"*{len(command)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in command)).encode()


def _read(reader: BufferedReader) -> Reply:
    line = reader.readline().decode("latin-1")
    if not line.endswith("\r\n"):
        raise ConnectionError("the connection ended")
    marker, text = line[0], line[1:-2]
    match marker:
        case "_":
            return None
        case "$" | "*" if text == "-1":
            return None
        case "+":
            return text
        case ":":
            return int(text)
        case "-":
            word, _, rest = text.partition(" ")
            # A run may begin on an older release, which has the shorter word.
            return {"error": "TRYAGAINLATER" if word == "TRYAGAIN" else word, "text": rest}
        case "$":
            body = reader.read(int(text) + 2)
            if len(body) < int(text) + 2:
                raise ConnectionError("the connection ended")
            return _shorten(body[:-2].decode("latin-1"))
        case "*" | "%":
            return [_read(reader) for _ in range(int(text) * (2 if marker == "%" else 1))]
    raise ValueError(f"not RESP: {line!r}")
