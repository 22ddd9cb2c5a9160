"""Clients and checks for what releases before 0.3.0 lack: snapshots, `DELRANGE`, `ATOMIC` and merges.

Most of it is judged by the model of a tag. A read of a snapshot is restated as a read that lasted as long as
its `SNAPSHOT CREATE`, and a `DELRANGE` as one for each tag that it covers. The order between tags is
shown by a *ring* of counters, one in each group, which one client steps round and round.
"""

import time
from collections.abc import Iterator
from dataclasses import replace

from . import markets
from .clients import GROUPS, Crew, generation, tag_of, tokens
from .record import RESTORED, Command, Exchange, Record, error_of, is_unanswered
from .session import Session

RING = [f"{group}=ring}}" for group in GROUPS]
SHORE = [f"{{t16-w{number:02}}}" for number in range(40)]
"""Tags that are filled until their ranges split, and then emptied until those merge."""
FLOOD_BYTES = 24_000
TIDE_S = 120
LIFE_S = 60


def teller(session: Session) -> Iterator[float]:
    """`ATOMIC` and `DELRANGE` on the mixers' tags."""
    draw = session.random
    for value in tokens(session):
        tag = tag_of(draw.choice(GROUPS), "r")
        key, other = (tag + name for name in draw.sample("abc", 2))
        held = draw.randint(-9, 9)
        [seen] = session.send(["GET", key])
        guard = draw.choice(
            [["EXISTS", key], ["ABSENT", key], ["EQUALS", key, seen if isinstance(seen, str) else "never"]]
        )
        hold = ["ADJUST", tag + "held", str(held), "MIN", "0", "ADJUST", tag + "n", str(-held)]
        steps = ["ATOMIC", "SET", other, value, *guard, *hold, "DEL", key]
        session.send(
            *draw.choices([steps, ["ONCE", value, *steps], ["DELRANGE", tag + "b", tag + "i"]], [3, 1, 1])
        )
        yield 0.03


def insist(session: Session, command: Command) -> Iterator[float]:
    while is_unanswered(reply := session.send(command)[0]) or error_of(reply) == "PARTIAL":
        session.hang_up()
        yield 0.05


def walker(session: Session) -> Iterator[float]:
    """Begins each step only when the one before is acknowledged, and changes routers now and then."""
    steps = tokens(session)
    while True:
        for counter in RING:
            yield from insist(session, ["ONCE", next(steps), "INCR", counter])
            yield 0.005
        session.hang_up()


def auditor(session: Session) -> Iterator[float]:
    """Reads each snapshot twice, through any router, and far enough apart for a fault to come between."""
    draw = session.random
    while True:
        [token] = session.send(["SNAPSHOT", "CREATE", "EX", str(LIFE_S)])
        if isinstance(token, str):
            tags = [tag_of(group, kind) for group in draw.sample(GROUPS, 3) for kind in "ra"]
            reads = [["MGET", *RING], *(["RANGE", tag, tag + "~"] for tag in [*tags, *draw.sample(SHORE, 2)])]
            reads += markets.readings(range(generation() - 1, generation() + 1))
            for rest_s in (0, draw.uniform(0, 4)):
                yield rest_s
                session.send(*(["AT", token, *read] for read in reads))
                session.hang_up()
            yield from insist(session, ["SNAPSHOT", "DROP", token])
        yield draw.uniform(0.5, 2)


def tide(session: Session) -> Iterator[float]:
    """At the ebb it asks so seldom that the ranges count as cold."""
    draw = session.random
    while True:
        turns = time.monotonic() + TIDE_S
        for tag in SHORE:
            session.send(["SET", tag + "flood", draw.randbytes(FLOOD_BYTES // 2).hex()])
            yield 0.1
        yield 5
        yield from insist(session, ["DELRANGE", SHORE[1] + "g", SHORE[-1]])
        while time.monotonic() < turns:
            tag = draw.choice(SHORE)
            session.send(draw.choice([["INCR", tag + "n"], ["RANGE", tag, tag + "~"]]))
            yield 0.25


CREW: Crew = [(teller, 0), (teller, 1), (walker, 0), (auditor, 0), (auditor, 1), (tide, 0)]


def read_back(session: Session, generations: range) -> None:
    shore = (["RANGE", tag, tag + "~"] for tag in SHORE)
    # Auditors also read the generation before the present one.
    traded = markets.readings(range(generations.start - 1, generations.stop))
    for command in [["MGET", *RING], *shore, *traded]:
        for rest_s, _ in zip(insist(session, command), range(20), strict=False):
            time.sleep(rest_s)
    session.close()


def _creations(record: Record) -> dict[str, Exchange]:
    made = (each for each in record.exchanges if each.command[:2] == ["SNAPSHOT", "CREATE"])
    return {each.reply: each for each in made if isinstance(each.reply, str)}


def _snapshot_reads(record: Record) -> Iterator[tuple[Exchange, Exchange]]:
    """Each that was answered, with the command that made its snapshot."""
    made = _creations(record)
    reads = (each for each in record.exchanges if each.command[0] == "AT" and not is_unanswered(each.reply))
    return ((each, made[each.command[1]]) for each in reads)


def as_of_single_tags(record: Record) -> Iterator[Exchange]:
    """The record in the terms of the model."""
    for each in record.exchanges:
        match each.command:
            case ["AT" | "SNAPSHOT", *_]:
                pass
            case ["DELRANGE", start, end] if start[:4] == SHORE[0][:4]:
                if error_of(each.reply) == "PARTIAL":
                    each = replace(each, reply={"error": "UNKNOWN"})
                parts = ([max(tag, start), min(tag + "~", end)] for tag in SHORE)
                yield from (replace(each, command=["DELRANGE", *it]) for it in parts if it[0] < it[1])
            case command if command[-1] not in RING:
                yield each
    # Each stands for a connection of its own, since it keeps no order with any other command.
    first_reads = {
        tuple(read.command): (read, made)
        for read, made in _snapshot_reads(record)
        if not error_of(read.reply)
    }
    for number, (read, made) in enumerate(first_reads.values()):
        if read.command[-1] not in RING:
            yield replace(made, connection=-1 - number, command=read.command[2:], reply=read.reply)


def a_snapshot_reads_the_same_until_it_is_dropped(record: Record) -> Iterator[str]:
    first: dict[tuple[str, ...], Exchange] = {}
    for read, made in _snapshot_reads(record):
        if error_of(read.reply) == "NOSNAPSHOT" and read.done - made.sent >= LIFE_S:
            continue
        if error_of(read.reply):
            yield f"{read.done - made.sent:.1f} s after it was made: {read}"
        elif first.setdefault(tuple(read.command), read).reply != read.reply:
            yield f"{read} differs from {first[tuple(read.command)]}"


def snapshots_and_backups_hold_no_effect_without_its_cause(record: Record) -> Iterator[str]:
    """The ring must stand as it did after some whole number of steps, at a time within the command."""
    steps = [each for each in record.exchanges if each.command[0] == "ONCE" and each.command[-1] in RING]
    rings = [
        replace(made, reply=read.reply) for read, made in _snapshot_reads(record) if read.command[-1] in RING
    ]
    rings += [each for each in record.exchanges if each.client == RESTORED and each.command[-1] in RING]
    for ring in rings:
        if isinstance(ring.reply, list):
            counts = [int(str(count or 0)) for count in ring.reply]
            least = sum(isinstance(step.reply, int) and step.done < ring.sent for step in steps)
            most = len({step.command[1] for step in steps if step.sent < ring.done})
            laps, beyond = divmod(sum(counts), len(RING))
            if (
                counts != [laps + (at < beyond) for at in range(len(RING))]
                or not least <= sum(counts) <= most
            ):
                yield f"after {least} to {most} steps: {ring}"


def counts(record: Record) -> dict[str, int]:
    """How much of each kind a run has had to judge."""
    answered = [each for each in record.exchanges if not error_of(each.reply)]
    merges = (it for audit in record.of("audit")[-1:] for it in audit["records"] if it["action"] == "merged")
    return {
        **{name: sum(each.command[0] == name for each in answered) for name in ("AT", "ATOMIC", "DELRANGE")},
        "restored ring": sum(each.client == RESTORED and each.command[-1] in RING for each in answered),
        "merged": len(list(merges)),
    }
