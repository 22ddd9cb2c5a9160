#!/usr/bin/env python3
"""Writes new keys all over a test cluster, and later reads back every write that was acknowledged.

Each key is written once and its value follows from its name, so the record of a run is a list of keys. A key
that cannot be read is excused only if `status` names its range as having no majority.
"""

import argparse
import asyncio
import hashlib
import itertools
import json
import random
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# Enough that requests which wait for a lost rack do not hold up the rest.
CONNECTIONS = 400


class Connection:
    def __init__(self, replies: asyncio.StreamReader, requests: asyncio.StreamWriter) -> None:
        self.replies, self.requests = replies, requests

    async def ask(self, command: str) -> str:
        """Returns a value as it is, and any other reply with its type's sign."""
        self.requests.write(f"{command}\r\n".encode())
        reply = await self.replies.readuntil(b"\r\n")
        if reply.startswith(b"$") and reply != b"$-1\r\n":
            reply = await self.replies.readexactly(int(reply[1:]) + 2)
        return reply[:-2].decode(errors="replace")


async def connect(folder: Path) -> list[Connection]:
    listing = json.loads((folder / "cluster.json").read_text())
    connections = []
    for address in itertools.islice(itertools.cycle(listing["routers"]), CONNECTIONS):
        host, _, port = address.rpartition(":")
        connection = Connection(*await asyncio.open_connection(host, int(port)))
        if (reply := await connection.ask(f"AUTH {listing['password']}")) != "+OK":
            raise SystemExit(f"{address} refused the password: {reply}")
        connections.append(connection)
    return connections


def value_of(key: str) -> str:
    return hashlib.sha256(key.encode()).hexdigest() * 4


def new_keys(rate: float, seconds: float) -> Iterator[tuple[float, str]]:
    """Each key, and when it is due. They fall evenly on the ranges that a test cluster starts with."""
    start = time.time()
    for number in range(int(rate * seconds)):
        yield start + number / rate, f"key:{random.getrandbits(32):08x}={random.getrandbits(64):016x}"


async def write(options: argparse.Namespace) -> bool:
    connections, outcomes = await connect(options.dir), Counter[str]()
    keys = new_keys(options.rate, options.seconds)

    async def work(connection: Connection) -> None:
        for due, key in keys:
            await asyncio.sleep(due - time.time())
            reply = await connection.ask(f"SET {key} {value_of(key)}")
            outcomes[reply.split()[0]] += 1
            if reply == "+OK":
                print(key, file=record)

    with options.record.open("a") as record:
        await asyncio.gather(*map(work, connections))
    print(json.dumps(outcomes))
    return True


def holds(span: Json, key: str) -> bool:
    return bool(span["start"] <= key and (span["end"] is None or key < span["end"]))


async def read(options: argparse.Namespace) -> bool:
    at_risk = json.loads(options.status.read_text())["at_risk"] if options.status else []
    cut_off = [each["span"] for each in at_risk if not each["has_majority"]]
    keys = iter(options.record.read_text().split())
    outcomes = Counter(right=0, wrong=0, unavailable_and_named=0, unavailable=0)

    async def work(connection: Connection) -> None:
        for key in keys:
            reply = await connection.ask(f"GET {key}")
            if reply == value_of(key):
                outcomes["right"] += 1
            elif reply.startswith("-") and any(holds(span, key) for span in cut_off):
                outcomes["unavailable_and_named"] += 1
            else:
                outcomes["unavailable" if reply.startswith("-") else "wrong"] += 1
                print(json.dumps({"key": key, "reply": reply}))

    await asyncio.gather(*map(work, await connect(options.dir)))
    print(json.dumps(outcomes))
    return outcomes["right"] > 0 and outcomes["wrong"] + outcomes["unavailable"] == 0


def main() -> None:
    commands = {"write": write, "read": read}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands)
    parser.add_argument("record", type=Path, help="the file of acknowledged keys")
    parser.add_argument("--dir", type=Path, required=True, help="the folder with cluster.json")
    parser.add_argument("--rate", type=float, default=1000, help="writes a second")
    parser.add_argument("--seconds", type=float, default=60, help="how long to write")
    parser.add_argument("--status", type=Path, help="the output of `countersign status --json`, for `read`")
    options = parser.parse_args()
    raise SystemExit(0 if asyncio.run(commands[options.command](options)) else 1)


if __name__ == "__main__":
    main()
