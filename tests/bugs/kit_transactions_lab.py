"""What the scripts about transactions across tags share."""

import contextlib
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from kit import Cluster, Conn, now


@contextlib.contextmanager
def divided(*bounds: str, **flags: Any) -> Iterator[Cluster]:
    """A cluster with a range starting at each of these keys, in which nothing moves."""
    with tempfile.NamedTemporaryFile("w") as keys:
        keys.write("".join(f"{bound}\n" for bound in bounds))
        keys.flush()
        usual: dict[str, Any] = {
            "nodes": 3,
            "racks": 3,
            "dead_after": "10m",
            "memory": "256MiB",
            "balance_moves_per_minute": 0,
        }
        with Cluster(split_keys=keys.name, **(usual | flags)) as cluster:
            yield cluster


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
