"""Payments through busy banks, the wide reads, snapshots and feed that show them, and their judges.

Each payer waits for one payment before it sends the next, and counts them in a key of its own. So a read of
the counts names an exact set of payments, and every balance beside them must be what that set gives.
"""

import itertools
import math
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import datetime
from typing import Any

from tests.dev import PATIENCE_S

from .clients import GROUPS, Crew, tokens
from .judge import Promise
from .moments import insist
from .record import READER, Command, Exchange, Record, Reply, error_of, is_unanswered
from .session import Session

ACCOUNTS = [f"{group}~a{number}}}~" for number in range(15) for group in GROUPS]
BANKS = [f"{group}~bank}}~" for group in GROUPS[::6]]
PAYERS = [*(f"remitter{number}" for number in range(12)), "netter0"]
COUNTS = {payer: f"{group}~{payer}}}~" for payer, group in zip(PAYERS, GROUPS, strict=False)}
BOOK = [*COUNTS.values(), *BANKS, *ACCOUNTS]
STREAM = "feed:{*}~"
FLOOR = -300
BACKGROUND_USER = "job"


def _payment(session: Session, identity: str, width: int) -> Command:
    """The first account pays the others, and one bank another."""
    draw = session.random
    payer, *payees = draw.sample(
        ACCOUNTS[: draw.choice([16, len(ACCOUNTS)])] if width < 16 else ACCOUNTS, width
    )
    amount, (one, other) = draw.randint(1, 250 // width), draw.sample(BANKS, 2)
    steps = ["ADJUST", payer, str(-amount * len(payees)), "MIN", str(FLOOR)]
    for key, delta in [
        *((it, amount) for it in payees),
        (one, -amount),
        (other, amount),
        (COUNTS[session.name], 1),
    ]:
        steps += ["ADD", key, str(delta)]
    return ["ONCE", identity, "ATOMIC", *steps]


def remitter(session: Session) -> Iterator[float]:
    """Also repeats old payments, some from before a fault."""
    sent = []
    for identity in tokens(session):
        sent.append(_payment(session, identity, 2))
        yield from insist(session, sent[-1])
        if session.random.random() < 0.2:
            session.hang_up()
            session.send(session.random.choice(sent[-session.random.choice([1, 3, len(sent)]) :]))
        yield session.random.choice([0, 0.02, 0.1])


def netter(session: Session) -> Iterator[float]:
    session.user = BACKGROUND_USER
    for identity in tokens(session):
        yield from insist(session, _payment(session, identity, session.random.choice([20, 100])))
        yield 0.5


def adder(session: Session) -> Iterator[float]:
    draw = session.random
    while True:
        session.send(["MGET", *BOOK[: len(COUNTS) + draw.choice([3, 20, len(BOOK)])]])
        session.hang_up()
        yield 0.3


def closer(session: Session) -> Iterator[float]:
    while True:
        if isinstance(token := session.send(["SNAPSHOT", "CREATE", "EX", "30"])[0], str):
            for rest_s in (0, session.random.choice([0, 4])):
                yield rest_s
                session.hang_up()
                session.send(["AT", token, "MGET", *BOOK])
            session.send(["SNAPSHOT", "DROP", token])
        yield session.random.uniform(1, 3)


CREWS: list[Crew] = [
    [(remitter, number) for number in range(len(PAYERS) - 1)],
    [(netter, 0), (adder, 0), (adder, 1), (closer, 0)],
]


def _entries(reply: Any) -> list[tuple[str, dict[str, str]]]:
    """Of an `XREAD` of one stream, in either version of RESP."""
    if not isinstance(reply, list):
        return []
    _, entries = reply if len(reply) == 2 else reply[0]
    return [(at, dict(zip(words[::2], words[1::2], strict=True))) for at, words in entries]


def consumer(session: Session) -> Iterator[float]:
    at = "0"
    while True:
        entries = _entries(session.send(["XREAD", "COUNT", "500", "STREAMS", STREAM, at])[0])
        at = entries[-1][0] if entries else at
        yield 0 if entries else 0.3


@dataclass(frozen=True)
class Payment:
    command: Command
    sent: float
    done: float = math.inf
    reply: Reply = None

    def deltas(self) -> Counter[str]:
        words = self.command
        return Counter(
            {words[at + 1]: int(words[at + 2]) for at, it in enumerate(words) if it in ("ADD", "ADJUST")}
        )


def _attempts(record: Record) -> list[Exchange]:
    return [each for each in record.exchanges if each.command[0] == "ONCE"]


def _payments(record: Record) -> dict[str, Payment]:
    """From the first attempt to the first answer, each payer's in order."""
    payments: dict[str, Payment] = {}
    for each in _attempts(record):
        known = payments.setdefault(each.command[1], Payment(each.command, each.sent))
        if known.reply is None and not is_unanswered(each.reply):
            payments[each.command[1]] = replace(known, done=each.done, reply=each.reply)
    return payments


def _readings(record: Record) -> Iterator[Exchange]:
    """A read of a snapshot counts as one that lasted as long as its `SNAPSHOT CREATE`."""
    made = {str(each.reply): each for each in record.exchanges if each.command[:2] == ["SNAPSHOT", "CREATE"]}
    for each in record.exchanges:
        if isinstance(each.reply, list) and each.command[0] == "MGET":
            yield each
        elif isinstance(each.reply, list) and each.command[0] == "AT":
            yield replace(made[each.command[1]], command=each.command[2:], reply=each.reply)


def _balances(reading: Exchange) -> dict[str, int]:
    values: Any = reading.reply
    return {key: int(value or 0) for key, value in zip(reading.command[1:], values, strict=True)}


def a_repeat_gets_the_first_reply(record: Record) -> Iterator[str]:
    payments = _payments(record)
    for each in _attempts(record):
        first = payments[each.command[1]].reply
        if not is_unanswered(each.reply) and (
            each.reply != first or error_of(first) not in (None, "BELOWFLOOR")
        ):
            yield f"{each.command[1]} got {first}, and at {each.done:.2f} {each.reply}"


def each_read_shows_exactly_the_payments_of_one_moment(record: Record) -> Iterator[str]:
    paid: dict[str, list[Payment]] = {payer: [] for payer in PAYERS}
    for identity, payment in _payments(record).items():
        if not error_of(payment.reply):
            paid[identity.partition(":")[0]].append(payment)
    expected: Counter[str] = Counter()
    latest_sent = -math.inf
    readings = [(each, _balances(each)) for each in _readings(record)]
    moments = itertools.groupby(sorted(readings, key=_payments_shown), key=_payments_shown)
    for _, same in moments:
        group = list(same)
        for reading, balances in group:
            where = f"{reading.client}'s read from {reading.sent:.2f} to {reading.done:.2f}"
            inside, outside = [-math.inf], [math.inf]
            for payer, key in COUNTS.items():
                for payment in paid[payer][expected[key] : balances[key]]:
                    expected.update(payment.deltas())
                inside += [it.sent for it in paid[payer][: balances[key]][-1:]]
                outside += [it.done for it in paid[payer][balances[key] :][:1]]
            if wrong := {key: (it, expected[key]) for key, it in balances.items() if it != expected[key]}:
                yield f"{where} differs from the payments: {wrong}"
            if min(outside) < max(reading.sent, *inside):
                yield f"{where} lacks a payment that was acknowledged at {min(outside):.2f}"
            if reading.done < max(latest_sent, *inside):
                yield f"{where} has a payment that was sent later, or that a later read lacks"
        latest_sent = max(latest_sent, *(reading.sent for reading, _ in group))


def _payments_shown(reading: tuple[Exchange, dict[str, int]]) -> int:
    return sum(reading[1][key] for key in COUNTS.values())


def _feed(record: Record) -> Iterator[dict[str, str]]:
    reads = (each for each in record.exchanges if each.command[0] == "XREAD" and each.client == READER)
    entries = (fields for each in reads for _, fields in _entries(each.reply))
    # The stream also has other clients' purges, since they might have covered such keys.
    return (fields for fields in entries if "resolved" not in fields and fields["op1"] != "delrange")


def the_feed_has_each_payment_once_in_an_order_that_explains_its_reply(record: Record) -> Iterator[str]:
    """A payer's last may have had no answer, and then it may be there or not."""
    unseen = {key: it for key, it in _payments(record).items() if not error_of(it.reply)}
    balances: Counter[str] = Counter()
    for fields in _feed(record):
        if not (payment := unseen.pop(fields.get("once", ""), None)):
            yield f"repeated, declined or never sent: {fields}"
            continue
        changes = {}
        for number in (name[2:] for name in fields if name.startswith("op")):
            key, value = fields[f"key{number}"], int(fields[f"value{number}"])
            changes[key] = value - balances[key] * (fields[f"op{number}"] == "set")
        balances.update(changes)
        left = balances[payment.command[4]]
        if changes != payment.deltas() or payment.reply not in (None, [left]) or left < FLOOR:
            yield f"{fields} leaves {left}, for {payment}"
    yield from (f"the feed lacks {payment}" for payment in unseen.values() if payment.reply)


def the_feed_never_takes_back_what_it_gave(record: Record) -> Iterator[str]:
    """What a consumer read amid the faults begins what is read at the end."""
    reads = [each for each in record.exchanges if each.command[0] == "XREAD"]
    yield from (f"{each}" for each in reads if error_of(each.reply) and not is_unanswered(each.reply))
    early = (it for each in reads if each.client != READER for it in _entries(each.reply))
    late = (it for each in reads if each.client == READER for it in _entries(each.reply))
    pairs = zip(early, itertools.chain(late, [None]), strict=False)
    yield from itertools.islice((f"{old} has become {new}" for old, new in pairs if old != new), 1)


def counts(record: Record) -> dict[str, int]:
    """How much of each kind a run has had to judge."""
    payments, readings = _payments(record), list(_readings(record))
    paid = [key for key, it in payments.items() if isinstance(it.reply, list)]
    return {
        "payments": len(paid),
        "wide payments": sum(key.startswith(netter.__name__) for key in paid),
        "declined": sum(bool(error_of(it.reply)) for it in payments.values()),
        "repeats": sum(not is_unanswered(each.reply) for each in _attempts(record))
        - sum(it.reply is not None for it in payments.values()),
        "wide reads": sum(each.client.startswith(adder.__name__) for each in readings),
        "reads of snapshots": sum(each.client.startswith(closer.__name__) for each in readings),
        "reads at the end": sum(each.client == READER for each in readings),
        "records of the feed": len(list(_feed(record))),
    }


def the_books_tested_something(record: Record) -> Iterator[str]:
    return (f"no {name} in the record" for name, count in counts(record).items() if not count)


PROMISES: list[Promise] = [
    a_repeat_gets_the_first_reply,
    each_read_shows_exactly_the_payments_of_one_moment,
    the_feed_has_each_payment_once_in_an_order_that_explains_its_reply,
    the_feed_never_takes_back_what_it_gave,
    the_books_tested_something,
]


def read_back(routers: Session, feeder: Session, after_ms: int) -> None:
    """Reads the books, and the whole feed up to a mark of a later time, which must follow every payment."""
    for rest_s in itertools.islice(insist(routers, ["MGET", *BOOK]), 20):
        time.sleep(rest_s)
    routers.close()
    at, deadline = "0", time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        entries = _entries(feeder.send(["XREAD", "COUNT", "500", "BLOCK", "1000", "STREAMS", STREAM, at])[0])
        at = entries[-1][0] if entries else at
        marks = (datetime.fromisoformat(fields["time"]) for _, fields in entries if "resolved" in fields)
        if any(mark.timestamp() * 1000 > after_ms for mark in marks):
            break
    feeder.close()
