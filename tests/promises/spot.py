"""Promises that need no history, each tried once on a quiet cluster: `python3 -m tests.promises.spot`."""

import argparse
import itertools
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from tests.dev import PATIENCE_S
from tests.launcher import PROGRAMS

from .record import LOST, EventLog, Reply, error_of, is_unanswered
from .session import Session
from .testbed import Testbed

KEYS = [f"k{number:04}" for number in range(9000)]
"""Each starts a range. Two racks of five share about 2,700, which is past the bound on other listings."""
CONNECTIONS = 24
"""More than a router has threads, so these reach them all."""
PIPELINE = 200


def _sessions(bed: Testbed, router: str, count: int = CONNECTIONS) -> list[Session]:
    """Logged in, and so each on a thread of the router."""
    routers = {router: bed.routers[router]}
    sessions = [Session(f"{router}-{n}", routers, bed.password, bed.dir.parent, 0) for n in range(count)]
    for session in sessions:
        session.send(["PING"])
    return sessions


def a_cursor_works_on_any_connection_to_its_router(bed: Testbed) -> Iterator[str]:
    sessions = _sessions(bed, "router1")
    written = [f"scanned{number:03}" for number in range(200)]
    sessions[0].send(*(["SET", key, "1"] for key in written))
    cursor, listed = "0", []
    for session in itertools.cycle(sessions):
        reply: Any = session.send(["SCAN", cursor, "MATCH", "scanned*", "COUNT", "3"])[0]
        if error_of(reply):
            yield f"{session.name} got {reply}"
            return
        cursor = reply[0]
        listed += reply[1]
        if cursor == "0":
            break
    if listed != written:
        yield f"the scan gave {listed}"


def status_lists_every_range_that_lost_two_copies(bed: Testbed) -> Iterator[str]:
    """A range has lost two copies exactly if, for as long as they are down, its key cannot be read."""

    def unreadable(session: Session, keys: list[str]) -> list[str]:
        for _ in range(3):
            keys = list(
                itertools.compress(keys, map(is_unanswered, session.send(*(["GET", key] for key in keys))))
            )
        return keys

    batches = [KEYS[start : start + PIPELINE] for start in range(0, len(KEYS), PIPELINE)]
    with bed.killed(*bed.rack_of("n1"), *bed.rack_of("n2")), ThreadPoolExecutor(len(batches)) as pool:
        lost = set(itertools.chain(*pool.map(unreadable, _sessions(bed, "router1", len(batches)), batches)))
        status = bed.ask("status")
    listed = {each["span"]["start"] or KEYS[0] for each in status["at_risk"] if not each["has_majority"]}
    print(f"{len(lost)} ranges cannot be read, and status lists {len(listed)}")
    if listed != lost or status["without_majority"] != len(lost) or len(lost) <= 2000:
        yield f"unlisted: {sorted(lost - listed)[:5]}; listed but readable: {sorted(listed - lost)[:5]}"


def a_stopping_router_answers_all_that_it_ran(bed: Testbed) -> Iterator[str]:
    def count(session: Session) -> int:
        replies: list[Reply] = []
        while not replies or error_of(replies[-1]) != LOST:
            replies += session.send(*[["INCR", session.name]] * PIPELINE)
        return sum(isinstance(reply, int) for reply in replies)

    sessions = _sessions(bed, "router2")
    with ThreadPoolExecutor(CONNECTIONS) as pool:
        counts = pool.map(count, sessions)
        time.sleep(1)
        bed.send(["router2"], signal.SIGTERM)
    with closing(_sessions(bed, "router1", 1)[0]) as reader:
        for session, answered in zip(sessions, counts, strict=True):
            if (stored := reader.send(["GET", session.name])[0]) != str(answered):
                yield f"{session.name} had {answered} increments acknowledged, and {stored} are stored"


def a_removed_user_is_logged_out_everywhere(bed: Testbed) -> Iterator[str]:
    sessions = _sessions(bed, "router1")
    user = [str(bed.bin / "countersign"), "user", f"--users={bed.dir / 'users.toml'}"]
    for change in (["add", "ann"], ["remove", "default"]):
        subprocess.run([*user, *change], check=True, capture_output=True)
    bed.send(["router1"], signal.SIGHUP)
    deadline = time.monotonic() + PATIENCE_S
    for session in sessions:
        while error_of(reply := session.send(["GET", "scanned000"])[0]) not in ("NOAUTH", "NOAUTHANYMORE"):
            if time.monotonic() > deadline:
                yield f"{session.name} still gets {reply}"
                return
            time.sleep(0.05)


CHECKS = [
    a_cursor_works_on_any_connection_to_its_router,
    a_stopping_router_answers_all_that_it_ran,
    status_lists_every_range_that_lost_two_copies,
    a_removed_user_is_logged_out_everywhere,
]
"""In this order, since they use up routers and users."""


def main() -> bool:
    argparse.ArgumentParser(description=__doc__).parse_args()
    held = True
    with tempfile.TemporaryDirectory(prefix="promises-") as name:
        folder, shape = Path(name), ["--nodes=10", "--racks=5", "--memory=256MiB"]
        bed = Testbed(PROGRAMS, folder, EventLog(folder), shape, KEYS[1:])
        with bed.running():
            for check in CHECKS:
                breaches = list(check(bed))
                print(f"{'BROKEN' if breaches else 'held'}: {check.__name__}", *breaches, sep="\n    ")
                held &= not breaches
    return held


if __name__ == "__main__":
    sys.exit(not main())
