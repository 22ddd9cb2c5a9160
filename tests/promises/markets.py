"""Clients that send commands across tags, and the check that all tags have one order.

A *market* is four tags in four groups, such as `{t05+1.7}`, which several clients fight over and replace
every few seconds. The judge renames a market's keys into one tag, and so seeks one order of all its commands.
"""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from random import Random

from .clients import GROUPS, Crew, generation, tokens
from .record import LOST, Command, Exchange, Record, error_of, is_unanswered
from .session import Session

MARKETS = 2
TAGS = 4
KEY = re.compile(r"\{(?P<group>t\d\d)\+(?P<market>\d)\.(?P<born>\d+)\}(?P<name>.)")
"""Each tag has a balance, `n`, and a register, `v`."""


def tags_of(market: int, born: int | None = None) -> list[str]:
    return [f"{group}+{market}.{born or generation()}}}" for group in GROUPS[market :: len(GROUPS) // TAGS]]


def _own_tags(session: Session) -> list[str]:
    return session.random.sample(tags_of(int(session.name[-1]) % MARKETS), TAGS)


def _read_all(tags: list[str]) -> Command:
    return ["MGET", *(tag + name for tag in tags for name in "vn")]


def _payment(draw: Random, tags: list[str], value: str) -> Command:
    """The first tag pays the others, and notes that in its register."""
    amount, payees = draw.randint(1, 60), tags[1 : draw.choice([2, 2, 3, 4])]
    steps = ["ATOMIC", "SET", tags[0] + "v", value]
    steps += [draw.choice(["ADD", "ADJUST"]), tags[0] + "n", str(-amount * len(payees)), "MIN", "-100"]
    for payee in payees:
        steps += [draw.choice(["ADD", "ADJUST"]), payee + "n", str(amount)]
    return steps


def _any_command(draw: Random, tags: list[str], value: str) -> Command:
    """Each names the first tag's register, so that a pipeline of them must keep its order."""
    tags = [tags[0], *draw.sample(tags[1:], TAGS - 1)]
    key, other, third = (tag + "v" for tag in tags[:3])
    return draw.choice(
        [
            *[_payment(draw, tags, value)] * 3,
            *[_read_all(tags)] * 2,
            ["MGET", key, other],
            ["EXISTS", key, other, third],
            ["MSET", key, value, other, value],
            ["MSETNX", key, value, other, value],
            ["DEL", key, other],
            ["ATOMIC", draw.choice(["EXISTS", "ABSENT"]), other, "SET", key, value, "DEL", third],
            ["GET", key],
            ["SET", key, value],
        ]
    )


def trader(session: Session) -> Iterator[float]:
    """Pipelines of commands across tags, and of one tag. It resends nothing."""
    draw, values = session.random, tokens(session)
    while True:
        tags = _own_tags(session)
        replies = session.send(*(_any_command(draw, tags, next(values)) for _ in range(draw.randint(1, 3))))
        # A later write to other keys would not keep an unanswered one from landing.
        if any(map(is_unanswered, replies)):
            session.hang_up()
        yield 0.02


def payer(session: Session) -> Iterator[float]:
    """Payments under `ONCE`, resent until answered, and then a look at one balance."""
    draw = session.random
    for number in tokens(session):
        tags = _own_tags(session)
        payment = ["ONCE", number, *_payment(draw, tags, number)]
        for _ in range(draw.choice([1, 1, 2])):
            while is_unanswered(session.send(payment)[0]):
                session.hang_up()
                yield 0.05
        session.send(["GET", tags[1] + "n"])
        yield 0.02


def broker(session: Session) -> Iterator[float]:
    """Watches keys of two tags, and writes to a third too."""
    draw = session.random
    for value in tokens(session):
        one, other, third, _ = _own_tags(session)
        watched = [one + "v", other + draw.choice("vn")]
        # A pipeline keeps no order between tags, so each waits for the one before.
        looks = [["WATCH", *watched], *(["GET", key] for key in watched)]
        if any(error_of(session.send(look)[0]) == LOST for look in looks):
            continue
        writes = [["SET", one + "v", value], ["INCR", third + "n"], ["GET", third + "v"]]
        if is_unanswered(session.send(["MULTI"], *writes, ["EXEC"])[-1]):
            session.hang_up()
        yield 0.02


CREW: Crew = [
    *((trader, number) for number in range(2 * MARKETS)),
    *itertools.product([payer, broker], range(MARKETS)),
]


def readings(generations: range) -> list[Command]:
    """Of every market in these generations."""
    return [_read_all(tags_of(market, born)) for market in range(MARKETS) for born in generations]


def market_of(exchange: Exchange) -> str | None:
    return next((key["market"] for key in map(KEY.fullmatch, exchange.command) if key), None)


def as_single_tags(exchanges: Iterator[Exchange]) -> list[list[Exchange]]:
    """The exchanges of each market, with its keys renamed."""
    markets: dict[str, list[Exchange]] = defaultdict(list)
    for each in exchanges:
        if each.command[0] in ("MULTI", "EXEC"):
            for number in range(MARKETS):
                markets[str(number)].append(each)
        elif market := market_of(each):
            renamed = [KEY.sub(r"{\g<market>.\g<born>}\g<group>\g<name>", word) for word in each.command]
            markets[market].append(replace(each, command=renamed))
    return list(markets.values())


def counts(record: Record) -> dict[str, int]:
    """How much of each kind a run has had to judge."""
    lists = [each for each in record.exchanges if isinstance(each.reply, list)]
    names = [each.command[0] for each in lists if market_of(each) or each.client.startswith(broker.__name__)]
    return {f"{name} across tags": names.count(name) for name in ("ATOMIC", "ONCE", "MGET", "EXEC", "AT")}
