"""The files that a run leaves: one of exchanges for each client, and one of events."""

import json
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, TypeAlias

Command: TypeAlias = list[str]
Reply: TypeAlias = "str | int | list[Reply] | dict[str, str] | None"
"""An error is `{"error": first word, "text": the rest}`."""
Event: TypeAlias = dict[str, Any]

LOST = "LOST"
"""The error recorded when a connection ends, or times out, before the reply."""
READER = "final"
"""The client that reads everything back once the faults are over."""
RESTORED = "restored"
"""The client that reads everything from a cluster into which the last backup was restored."""


def error_of(reply: Reply) -> str | None:
    return reply["error"] if isinstance(reply, dict) else None


def is_unanswered(reply: Reply) -> bool:
    return error_of(reply) in ("TRYAGAINLATER", "UNKNOWN", LOST)


@dataclass(frozen=True, slots=True)
class Exchange:
    """One command and its reply. Times are seconds on the machine's monotonic clock."""

    client: str
    connection: int
    router: str
    sent: float
    done: float
    command: Command
    reply: Reply


@dataclass(frozen=True)
class Record:
    exchanges: list[Exchange]
    """Each client's are together, in the order sent."""
    events: list[Event]

    @classmethod
    def load(cls, folder: Path) -> "Record":
        files = sorted(folder.glob("client-*.jsonl"))
        exchanges = [Exchange(*fields) for file in files for fields in _lines(file)]
        record = cls(exchanges, list(_lines(folder / "events.jsonl")))
        # A backup promises what reads would that lasted from its start to its end, and is judged as such.
        for index, exchange in enumerate(exchanges):
            if exchange.client == RESTORED:
                backup = record.of("backup")[-1]
                exchanges[index] = replace(exchange, sent=backup["since"], done=backup["at"])
        return record

    def of(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["event"] == kind]


class EventLog:
    def __init__(self, folder: Path) -> None:
        self._path = folder / "events.jsonl"
        self._lock = threading.Lock()

    def add(self, kind: str, **fields: object) -> None:
        event = {"event": kind, "at": time.monotonic(), "unix_ms": int(time.time() * 1000), **fields}
        with self._lock, self._path.open("a") as file:
            print(json.dumps(event), file=file)


def _lines(path: Path) -> Iterator[Any]:
    with path.open() as file:
        yield from map(json.loads, file)
