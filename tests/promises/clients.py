"""What the clients send. They judge nothing.

The keys form groups, `{t00` to `{t15`, each of which starts in a range of its own. A group holds *tags* such
as `{t03-r7}`, which several clients fight over and replace every few seconds, and *parcels* such as
`{t03.shipper0.41}`, which are written once and make the ranges split.
"""

import itertools
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from random import Random
from typing import TypeAlias

from .record import LOST, Command, error_of, is_unanswered
from .session import Session

GROUPS = [f"{{t{number:02}" for number in range(16)]
TAG_LIFE_S = 6
"""A write whose outcome is unknown stays possible for ever, so short lives keep the judge's search small."""
PARCEL_BYTES = 1000
PAGE_KEYS = 100
READ_BACK_PATIENCE_S = 60

Script: TypeAlias = Callable[[Session], Iterator[float]]
"""Yields between steps, with the seconds to rest."""
Crew: TypeAlias = list[tuple[Script, int]]


def generation() -> int:
    return int(time.monotonic() / TAG_LIFE_S)


def tag_of(group: str, kind: str, born: int | None = None) -> str:
    return f"{group}-{kind}{born or generation()}}}"


def tokens(session: Session) -> Iterator[str]:
    return (f"{session.name}:{number}" for number in itertools.count())


def any_command(draw: Random, tag: str, value: str, seen: dict[str, str]) -> Command:
    """`seen` holds what the client last offered each key, so that conditions sometimes hold."""
    key, other = (tag + name for name in draw.sample("abc", 2))
    old, counter = seen.get(key, "never"), tag + "n"
    seen[key] = value
    return draw.choice(
        [
            *[["GET", key]] * 4,
            *[["SET", key, value]] * 2,
            ["SET", key, value, "GET"],
            ["SET", key, value, draw.choice(["NX", "XX"])],
            ["SET", key, value, "IFEQ", old],
            ["SETNX", key, value],
            ["DEL", key, other],
            ["DELIFEQ", key, old],
            ["EXISTS", key, other],
            ["MSET", key, value, other, value],
            ["MSETNX", key, value, other, value],
            ["MGET", key, other, counter],
            ["RANGE", tag, tag + "~"],
            ["INCR", counter],
            ["DECRBY", counter, str(draw.randrange(10**9))],
        ]
    )


def mixer(session: Session) -> Iterator[float]:
    """Pipelines of every single-tag command, over two tags at a time. A third of the mixers share a tag."""
    draw, values = session.random, tokens(session)
    groups = GROUPS[int(session.name[-1]) % 3 :: 3]
    seen: dict[str, str] = {}
    while True:
        tags = [tag_of(group, "r") for group in draw.sample(groups, 2)]
        count = draw.randint(1, 5)
        session.send(*(any_command(draw, draw.choice(tags), next(values), seen) for _ in range(count)))
        yield 0.01


def watcher(session: Session) -> Iterator[float]:
    """Transactions on the mixers' tags. Some wait long enough after `WATCH` to span a fault."""
    draw = session.random
    for value in tokens(session):
        tag = tag_of(draw.choice(GROUPS), "r")
        if draw.random() < 0.8:
            key = tag + draw.choice("aww")
            if error_of(session.send(["WATCH", key], ["GET", key])[1]) == LOST:
                continue
            time.sleep(draw.choices([0, 0.03, 1.5], [60, 38, 2])[0])
        writes = [["SET", tag + "w", value], ["INCR", tag + "n"], ["SET", tag + "b", value, "GET"]]
        session.send(["MULTI"], *writes, ["EXEC"])
        yield 0.005


def clerk(session: Session) -> Iterator[float]:
    """Postings under `ONCE`, resent until answered. Old ones come again, some with other arguments."""
    draw = session.random
    posted: list[Command] = []
    for number in tokens(session):
        tag, delta = tag_of(draw.choice(GROUPS[::2]), "a"), str(draw.randint(-120, 100))
        posting = ["ONCE", number, "ADJUST", tag + "balance", delta, "MIN", "0", "SET", tag + number, delta]
        while is_unanswered(session.send(posting)[0]):
            session.hang_up()
            yield 0.02
        posted.append(posting)
        old = draw.choice(posted)
        follow_ups = [
            posting,
            old,
            [*old[:4], "1000", *old[5:]],
            ["MGET", tag + "balance", tag + number],
            ["RANGE", tag, tag + "~"],
        ]
        session.send(*draw.choices(follow_ups, [4, 6, 2, 6, 1]))
        yield 0.02


def straggler(session: Session) -> Iterator[float]:
    """Asks seldom, and so also in the middle of a fault, when the busy clients are all waiting."""
    while True:
        tags = [tag_of(group, "r") for group in GROUPS]
        session.send(*(session.random.choice([["GET", tag + "n"], ["INCR", tag + "n"]]) for tag in tags))
        yield session.random.uniform(0.5, 1.5)


def shipper(session: Session) -> Iterator[float]:
    for number in itertools.count():
        key = f"{session.random.choice(GROUPS)}.{session.name}.{number}}}"
        session.send(["SET", key, session.random.randbytes(PARCEL_BYTES // 2).hex()])
        yield 0.02


def lister(session: Session) -> Iterator[float]:
    """Pages through a group's parcels: forwards, backwards, and with `SCAN`."""
    while True:
        group = session.random.choice(GROUPS)
        yield from _page(session, group, backwards=False)
        yield from _page(session, group, backwards=True)
        cursor = "0"
        while isinstance(
            reply := session.send(["SCAN", cursor, "MATCH", group + ".*", "COUNT", "50"])[0], list
        ):
            cursor = str(reply[0])
            if cursor == "0":
                break
            yield 0.05


def _page(session: Session, group: str, backwards: bool) -> Iterator[float]:
    start, end = group + ".", group + "/"
    while True:
        [page] = session.send(["RANGE", start, end, "LIMIT", str(PAGE_KEYS), *["REV"] * backwards])
        yield 0.05
        if isinstance(page, list):
            if len(page) < 2 * PAGE_KEYS:
                return
            start, end = (start, str(page[-2])) if backwards else (f"{page[-2]}\0", end)


CREWS: list[Crew] = [
    [(mixer, 0), (mixer, 1), (mixer, 2), (watcher, 0), (clerk, 0), (shipper, 0)],
    [(mixer, 3), (mixer, 4), (mixer, 5), (watcher, 1), (clerk, 1), (shipper, 1)],
    [(mixer, 6), (mixer, 7), (mixer, 8), (watcher, 2), (clerk, 2), (shipper, 2)],
    [(lister, 0), (lister, 1), (watcher, 3), (clerk, 3), (clerk, 4)],
    [(straggler, number) for number in range(4)],
]
"""Each crew is a process, and each of its clients a thread."""


def run_crew(crew: Crew, connect: Callable[[str], Session], stop: Event) -> None:
    def work(script: Script, number: int) -> None:
        session = connect(f"{script.__name__}{number}")
        for rest_s in script(session):
            if stop.is_set():
                break
            time.sleep(rest_s)
        session.close()

    with ThreadPoolExecutor(len(crew)) as pool:
        for client in [pool.submit(work, *member) for member in crew]:
            client.result()


def read_back(session: Session, generations: range) -> None:
    """Reads every tag and parcel. The judge notices anything that could not be read in time."""
    deadline = time.monotonic() + READ_BACK_PATIENCE_S
    for group in GROUPS:
        for born, kind in itertools.product(generations, "ra"):
            tag = tag_of(group, kind, born)
            while is_unanswered(session.send(["RANGE", tag, tag + "~"])[0]) and time.monotonic() < deadline:
                time.sleep(0.05)
        for _ in _page(session, group, backwards=False):
            if time.monotonic() > deadline:
                break
    session.close()
