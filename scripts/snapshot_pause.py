#!/usr/bin/env python3
"""Measures how long clients wait while snapshots are made.

journal/measurements/past-runs.md combines the steps.
`make` takes and drops snapshots beside a running `countersign bench`, and prints a line for each.
`judge` looks those times up in the JSON of one bench that only writes and one that only reads.
`send` sends one command.
"""

import argparse
import json
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# A reply that was held back is counted in the interval in which it came.
AFTERMATH_MS = 300


def now_ms() -> int:
    return round(time.time() * 1000)


@contextmanager
def first_router(folder: Path) -> Iterator[Callable[[str], str]]:
    """Yields a function that sends a command whose reply is one line or one string."""
    listing = json.loads((folder / "cluster.json").read_text())
    host, _, port = listing["routers"][0].rpartition(":")
    with socket.create_connection((host, int(port))) as connection, connection.makefile("r") as replies:

        def call(command: str) -> str:
            connection.sendall(f"{command}\r\n".encode())
            line = replies.readline().strip()
            return replies.readline().strip() if line.startswith("$") and line != "$-1" else line

        call(f"AUTH {listing['password']}")
        yield call


def send(folder: Path, words: list[str]) -> None:
    with first_router(folder) as call:
        reply = call(" ".join(words))
    if reply.startswith("-"):
        raise SystemExit(reply)
    print(reply)


def make(folder: Path, count: int, rest_s: float) -> None:
    with first_router(folder) as call:
        for _ in range(count):
            times = {"rested_from_ms": now_ms()}
            time.sleep(rest_s)
            times["sent_ms"] = now_ms()
            reply = call("SNAPSHOT CREATE")
            print(json.dumps(times | {"answered_ms": now_ms(), "reply": reply}), flush=True)
            time.sleep(2 * AFTERMATH_MS / 1000)
            if not reply.startswith("-"):
                call(f"SNAPSHOT DROP {reply}")
            time.sleep(rest_s)


def slowest_ms(load: Json, kind: str, from_ms: int, to_ms: int) -> float:
    intervals = (
        it for at, it in load["histograms"].items() if from_ms - load["interval_ms"] < int(at) < to_ms
    )
    return round(max(int(micros) for interval in intervals for micros in interval[kind]) / 1000, 1)


def judge(snapshots: Path, writes: Path, reads: Path) -> None:
    loads = {"writes": json.loads(writes.read_text()), "reads": json.loads(reads.read_text())}
    for made in map(json.loads, snapshots.read_text().splitlines()):
        row = {"made": not made["reply"].startswith("-"), "took_ms": made["answered_ms"] - made["sent_ms"]}
        for kind, load in loads.items():
            row[f"{kind}_before_ms"] = slowest_ms(load, kind, made["rested_from_ms"], made["sent_ms"] - 100)
            row[f"{kind}_during_ms"] = slowest_ms(
                load, kind, made["sent_ms"], made["answered_ms"] + AFTERMATH_MS
            )
        print(json.dumps(row))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    maker = commands.add_parser("make")
    maker.add_argument("--dir", type=Path, required=True)
    maker.add_argument("--count", type=int, default=5)
    maker.add_argument("--rest", type=float, default=2, help="seconds before and after each")
    maker.set_defaults(run=lambda it: make(it.dir, it.count, it.rest))
    sender = commands.add_parser("send")
    sender.add_argument("--dir", type=Path, required=True)
    sender.add_argument("words", nargs="+")
    sender.set_defaults(run=lambda it: send(it.dir, it.words))
    judger = commands.add_parser("judge")
    for name in ("snapshots", "writes", "reads"):
        judger.add_argument(name, type=Path)
    judger.set_defaults(run=lambda it: judge(it.snapshots, it.writes, it.reads))
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
