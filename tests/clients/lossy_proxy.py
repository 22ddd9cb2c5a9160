"""A TCP proxy that delivers every request but loses some replies, as a failing network does."""

import contextlib
import random
import select
import socket
import threading

CHUNK_BYTES = 1 << 16


class LossyProxy:
    def __init__(self, router: str, loss: float, seed: int) -> None:
        host, _, port = router.rpartition(":")
        self._router = (host, int(port))
        self._loss = loss
        self._random = random.Random(seed)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port: int = self._listener.getsockname()[1]
        self.lost = 0
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                threading.Thread(target=self._relay, args=[client], daemon=True).start()

    def _relay(self, client: socket.socket) -> None:
        with contextlib.suppress(OSError), client, socket.create_connection(self._router) as router:
            while True:
                source = select.select([client, router], [], [])[0][0]
                chunk = source.recv(CHUNK_BYTES)
                if not chunk:
                    return
                # A posting's reply is an integer or an error. Losing a handshake's would prove nothing.
                answers_posting = source is router and chunk.startswith((b":", b"-BELOWFLOOR"))
                if answers_posting and self._random.random() < self._loss:
                    self.lost += 1
                    return
                (client if source is router else router).sendall(chunk)
