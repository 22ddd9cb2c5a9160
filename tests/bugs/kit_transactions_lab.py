"""What the scripts about transactions across tags share."""

import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import kit_ranges_lab
from kit import Conn, now

divided = partial(kit_ranges_lab.divided, memory="256MiB")


def mset(keys: list[str], value: object = 1) -> tuple[object, ...]:
    return ("MSET", *[word for key in keys for word in (key, value)])


class Crowd:
    """Connections that each repeat a command. `log` has each one's name, start, seconds and reply."""

    def __init__(self) -> None:
        self.log: list[tuple[str, float, float, Any]] = []
        self.ended, self.threads = threading.Event(), list[threading.Thread]()

    def add(
        self, name: str, conn: Conn, command: Callable[[], tuple[object, ...]], rest: float = 0.0
    ) -> None:
        def run() -> None:
            while not self.ended.is_set():
                began = now()
                reply = conn(*command())
                self.log.append((name, began, now() - began, reply))
                time.sleep(rest)

        self.threads.append(threading.Thread(target=run, daemon=True))
        self.threads[-1].start()

    def end(self) -> None:
        self.ended.set()
        for thread in self.threads:
            thread.join()
