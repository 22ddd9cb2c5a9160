"""A bare RESP connection that keeps each reply's type, so that two servers can be compared exactly."""

import socket
from collections.abc import Sequence
from typing import TypeAlias

from tests.dev import PATIENCE_S

Request: TypeAlias = Sequence[bytes]
Reply: TypeAlias = tuple[bytes, "bytes | list[Reply] | None"]
"""The type's marker, such as `$`, and the contents."""


class Connection:
    def __init__(self, stream: socket.socket, password: str, protocol: int) -> None:
        stream.settimeout(PATIENCE_S)
        self._socket = stream
        self._reader = stream.makefile("rb")
        [(marker, _)] = self.pipeline([[b"HELLO", b"%d" % protocol, b"AUTH", b"default", password.encode()]])
        assert marker == (b"%" if protocol == 3 else b"*")

    def close(self) -> None:
        self._reader.close()
        self._socket.close()

    def pipeline(self, requests: Sequence[Request]) -> list[Reply]:
        self._socket.sendall(b"".join(map(_encode, requests)))
        return [self._read() for _ in requests]

    def _read(self) -> Reply:
        line = self._reader.readline()
        assert line.endswith(b"\r\n"), f"the reply broke off at {line!r}"
        marker, text = line[:1], line[1:-2]
        if marker in b"$*" and text == b"-1":
            return marker, None
        if marker in b"$=":
            return marker, self._reader.read(int(text) + 2).removesuffix(b"\r\n")
        if marker in b"*%":
            return marker, [self._read() for _ in range(int(text) * (2 if marker == b"%" else 1))]
        return marker, text


def _encode(request: Request) -> bytes:
    return b"*%d\r\n" % len(request) + b"".join(b"$%d\r\n%b\r\n" % (len(word), word) for word in request)
