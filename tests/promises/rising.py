"""Clients whose keys hold numbers that only rise, and a judge for them.

Each reply then names its place in its key's order. So the judge needs no search, and bears hundreds of
commands in flight on one key, which the model of a tag does not.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .clients import GROUPS, Crew, tokens
from .record import READER, Command, Exchange, Record, error_of, is_unanswered
from .session import Session

HOT_TAGS = [GROUPS[3] + "-hot}", GROUPS[9] + "-hot}"]
SETTERS = 2
HOT_NAMES = ["n", *(f"{side}{number}" for number in range(SETTERS) for side in "ab")]
SPANS = [f"key:{digit:x}" for digit in range(16)]
"""These divide the keys of `bench` evenly."""
PROBE_KINDS = ("GET", "SET", "ONCE")
PROBES_OF_A_KIND = 2
PROBE_REST_S = 0.05
KEYS = [
    *(tag + name for tag in HOT_TAGS for name in HOT_NAMES),
    *(f"{span}-{name}" for span in SPANS for name in ["n", *map(str, range(PROBES_OF_A_KIND))]),
]


def _hot_read(session: Session, tag: str) -> list[Command]:
    number = session.random.randrange(SETTERS)
    return session.random.choice(
        [
            *[[["GET", tag + "n"]]] * 3,
            [["GET", f"{tag}b{number}"], ["GET", f"{tag}a{number}"]],
            [["MGET", *(tag + name for name in HOT_NAMES)]],
            [["RANGE", tag, tag + "~"]],
        ]
    )


def _pipeline(session: Session, parts: list[list[Command]]) -> None:
    torn_s = 0.002 * (session.random.random() < 0.1)
    session.send(*itertools.chain(*parts), torn_s=torn_s)
    if session.random.random() < 0.02:
        session.hang_up()  # The next connection may reach another router, or another thread.


def _hot_tags(session: Session) -> list[str]:
    return session.random.choices(HOT_TAGS, k=session.random.choice([1, 1, 1, 4, 8, 40]))


def reader(session: Session) -> Iterator[float]:
    while True:
        _pipeline(session, [_hot_read(session, tag) for tag in _hot_tags(session)])
        yield 0.004


def adder(session: Session) -> Iterator[float]:
    ids = tokens(session)

    def step(tag: str) -> list[Command]:
        once = ["ONCE", next(ids), "ADJUST", tag + "n", "1"]
        return session.random.choice([[["INCR", tag + "n"]], [once], _hot_read(session, tag)])

    while True:
        _pipeline(session, list(map(step, _hot_tags(session))))
        yield 0.004


def setter(session: Session) -> Iterator[float]:
    """Sets its `a` and then its `b` to each number. A write that is in doubt ends the use of that number."""
    own, values = session.name[-1], map(str, itertools.count(1))

    def step(tag: str) -> list[Command]:
        value = next(values)
        writes = [["SET", tag + side + own, value] for side in "ab"]
        return session.random.choice([writes, _hot_read(session, tag)])

    while True:
        _pipeline(session, list(map(step, _hot_tags(session))))
        yield 0.004


def probe(session: Session) -> Iterator[float]:
    """Sends one kind of command to every span, so that no kind waits behind another."""
    own, kind = divmod(int(session.name[-1]), len(PROBE_KINDS))
    for number in itertools.count(1):
        commands = {
            "GET": [["GET", f"{span}-{session.random.choice(['n', own])}"] for span in SPANS],
            "SET": [["SET", f"{span}-{own}", str(number)] for span in SPANS],
            "ONCE": [["ONCE", f"{own}:{number}", "ADJUST", f"{span}-n", "1", "MIN", "0"] for span in SPANS],
        }
        session.send(*commands[PROBE_KINDS[kind]])
        yield PROBE_REST_S


HOT_CREWS: list[Crew] = [[(reader, number), (reader, number + 4), (adder, number)] for number in range(4)]
HOT_CREWS.append([(setter, number) for number in range(SETTERS)])
PROBES: Crew = [(probe, number) for number in range(len(PROBE_KINDS) * PROBES_OF_A_KIND)]


@dataclass(frozen=True, slots=True)
class Sight:
    """The number that a command read in a key, or left there."""

    exchange: Exchange
    key: str
    number: int
    wrote: bool


def _written_key(command: Command) -> str | None:
    match command:
        case ["SET" | "INCR", key, *_] | ["ONCE", _, "ADJUST", key, *_]:
            return key
    return None


def _sights(each: Exchange) -> list[Sight]:
    if error_of(each.reply):
        return []
    if key := _written_key(each.command):
        return [Sight(each, key, int(each.command[2] if each.reply == "OK" else str(each.reply)), True)]
    keys, values = each.command[1:], each.reply if isinstance(each.reply, list) else [each.reply]
    if each.command[0] == "RANGE":
        listed = dict(zip(map(str, values[::2]), values[1::2], strict=True))
        keys = [each.command[1] + name for name in HOT_NAMES]
        values = [listed.get(key) for key in keys]
    return [Sight(each, key, int(str(value or 0)), False) for key, value in zip(keys, values, strict=True)]


def _exchanges(record: Record) -> list[Exchange]:
    return [each for each in record.exchanges if not each.client.startswith("archive")]


def each_rising_key_is_linearizable(record: Record) -> Iterator[str]:
    by_key: dict[str, list[Sight]] = defaultdict(list)
    offers: dict[str, list[Exchange]] = defaultdict(list)
    for each in _exchanges(record):
        if error_of(each.reply) and not is_unanswered(each.reply):
            yield f"unexpected: {each}"
        for sight in _sights(each):
            by_key[sight.key].append(sight)
        if (key := _written_key(each.command)) and error_of(each.reply) != "TRYAGAINLATER":
            offers[key].append(each)
    for key, sights in by_key.items():
        yield from _never_falls(sights, offers[key])
        yield from _was_written(sights, offers[key])
        if not any(sight.exchange.client == READER for sight in sights):
            yield f"{key} could not be read back"


def _higher(one: Sight, other: Sight) -> Sight:
    return one if one.number >= other.number else other


def _never_falls(sights: list[Sight], offers: list[Exchange]) -> Iterator[str]:
    """A `SET` that was left in doubt may land late, so its number proves nothing when it is seen."""
    doubtful = {int(it.command[2]) for it in offers if it.command[0] == "SET" and is_unanswered(it.reply)}
    ended = sorted(sights, key=lambda sight: sight.exchange.done)
    times = [sight.exchange.done for sight in ended]
    highest = list(itertools.accumulate(ended, _higher))
    # Only a write on a connection that was given up may land after a later one.
    last_sure = {(it.client, it.connection): int(it.command[2]) for it in offers if it.reply == "OK"}
    overtaken = {
        int(it.command[2])
        for it in offers
        if it.command[0] == "SET"
        and int(it.command[2]) in doubtful
        and int(it.command[2]) > last_sure.get((it.client, it.connection), 0)
    }
    for sight in sights:
        if (count := bisect.bisect_left(times, sight.exchange.sent)) and sight.number not in overtaken:
            earlier = highest[count - 1]
            if sight.number < earlier.number + sight.wrote:
                yield f"{sight} came after {earlier}"


def _was_written(sights: list[Sight], offers: list[Exchange]) -> Iterator[str]:
    """By a write that was sent in time, was not refused, and counted once."""
    sent = {int(it.command[2]): it.sent for it in offers if it.command[0] == "SET"}
    sent = sent or dict(enumerate(sorted(it.sent for it in offers), 1))
    taken: dict[int, Sight] = {}
    for sight in sights:
        if sight.number and sent.get(sight.number, float("inf")) > sight.exchange.done:
            yield f"no write explains {sight}"
        if sight.wrote and taken.setdefault(sight.number, sight) is not sight:
            yield f"{sight} repeats {taken[sight.number]}"


def a_pipeline_keeps_its_order_within_a_tag(record: Record) -> Iterator[str]:
    """On one key, and across a setter's two: whoever has seen `b` must see the `a` that came before it."""
    exchanges = _exchanges(record)
    sure = {(each.command[1], int(each.command[2])) for each in exchanges if each.reply == "OK"}
    doubtful = {
        (each.command[1], int(each.command[2]))
        for each in exchanges
        if each.command[0] == "SET" and is_unanswered(each.reply)
    }
    for _, connection in itertools.groupby(exchanges, lambda each: (each.client, each.connection)):
        least: dict[str, int] = defaultdict(int)
        for sights in map(_sights, connection):
            for sight in sights:
                cause = sight.key.replace("}b", "}a")
                if cause != sight.key and (cause, sight.number) in sure:
                    least[cause] = max(least[cause], sight.number)
            for sight in sights:
                if (
                    sight.number < least[sight.key] + sight.wrote
                    and (sight.key, sight.number) not in doubtful
                ):
                    yield f"{sight} came after {least[sight.key]} on its connection"
                least[sight.key] = max(least[sight.key], sight.number)
