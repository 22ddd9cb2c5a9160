"""One function for each promise. Each reads the record, and yields the ways in which it was broken."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeAlias

from . import markets, moments
from .clients import GROUPS, PAGE_KEYS
from .linearize import first_impossible, histories
from .record import LOST, READER, RESTORED, Exchange, Record, error_of, is_unanswered

ANSWER_WITHIN_S = 4.0
REPORT_WITHIN_MS = 10_000
FEWEST_VOTERS = 3
SIGNERS_NEEDED = 3
SHOWN_BREACHES = 5
SHOWN_CHARACTERS = 700

Promise: TypeAlias = Callable[[Record], Iterator[str]]


def _group_of(exchange: Exchange) -> str | None:
    """The group of the tag that a command names."""
    return next((word[:4] for word in exchange.command if word[4:5] == "-" and word[0] == "{"), None)


def _is_about_parcels(exchange: Exchange) -> bool:
    return any(word[4:5] == "." and word[0] == "{" for word in exchange.command)


def each_tag_is_linearizable(record: Record) -> Iterator[str]:
    """Covers what commands mean, pipeline order, `TRYAGAINLATER`, `UNKNOWN`, and writes that were lost."""
    by_group: dict[str | None, list[Exchange]] = defaultdict(list)
    for exchange in moments.as_of_single_tags(record):
        if exchange.command[0] in ("MULTI", "EXEC"):
            # These name no key. Every group gets them, and ignores those with nothing queued between.
            for group in GROUPS:
                by_group[group].append(exchange)
        elif not _is_about_parcels(exchange) and not markets.market_of(exchange):
            by_group[_group_of(exchange)].append(exchange)
    return _linearize(by_group.values())


def commands_across_tags_have_one_order(record: Record) -> Iterator[str]:
    """Covers the same for several tags at once, and that snapshots and backups have transactions whole."""
    return _linearize(markets.as_single_tags(moments.as_of_single_tags(record)))


def _linearize(groups: Iterable[list[Exchange]]) -> Iterator[str]:
    with ProcessPoolExecutor(4) as pool:
        yield from itertools.chain.from_iterable(pool.map(_linearize_group, groups))


def _linearize_group(exchanges: list[Exchange]) -> list[str]:
    broken = []
    for tag, history in histories(exchanges).items():
        if impossible := first_impossible(history):
            broken.append(f"{tag}: no order explains {impossible}")
        if not any(step.exchange.client == READER for step in history):
            broken.append(f"{tag} could not be read back")
    return broken


def tryagain_was_not_written(record: Record) -> Iterator[str]:
    refused = {
        exchange.command[2]: exchange
        for exchange in record.exchanges
        if exchange.command[0] in ("SET", "SETNX", "MSET", "MSETNX")
        and error_of(exchange.reply) == "TRYAGAINLATER"
    }
    for exchange in record.exchanges:
        for word in exchange.reply if isinstance(exchange.reply, list) else [exchange.reply]:
            if isinstance(word, str) and word in refused:
                yield f"{exchange.client} read the value of {refused[word]}"


def listings_hold_every_acknowledged_write(record: Record) -> Iterator[str]:
    """Each `RANGE` page and whole `SCAN` of parcels, the reading back at the end included."""
    exchanges = list(filter(_is_about_parcels, record.exchanges))
    writes = {each.command[1]: each for each in exchanges if each.command[0] == "SET"}
    saved = sorted(key for key, write in writes.items() if write.reply == "OK")

    def compare(first: Exchange, last: Exchange, keys: list[str], start: str, end: str) -> Iterator[str]:
        where = f"{last.client}'s {last.command} at {last.sent:.3f}"
        if keys != sorted(set(keys)):
            yield f"{where} is out of order, or repeats a key"
        for key in keys:
            if not (start <= key < end and key in writes and writes[key].sent < last.done):
                yield f"{where} invents {key}"
        for key in set(saved[bisect.bisect_left(saved, start) : bisect.bisect_left(saved, end)]) - set(keys):
            if writes[key].done < first.sent:
                yield f"{where} lacks {key}"

    scans: dict[str, tuple[Exchange, list[str]]] = {}
    read_back = set()
    for exchange in exchanges:
        reply: Any = exchange.reply
        match exchange.command:
            case _ if is_unanswered(reply) or reply == "OK":
                pass
            case ["RANGE", start, end, _, _, *backwards] if isinstance(reply, list):
                keys = reply[::2]
                if len(keys) == PAGE_KEYS:
                    start, end = (keys[-1], end) if backwards else (start, keys[-1] + "\0")
                elif exchange.client == READER:
                    read_back.add(start[:4])
                yield from compare(exchange, exchange, keys[::-1] if backwards else keys, start, end)
                for key, value in zip(keys, reply[1::2], strict=True):
                    if key in writes and writes[key].command[2] != value:
                        yield f"{exchange.client} read an altered {key}"
            case ["SCAN", cursor, _, pattern, *_] if isinstance(reply, list):
                if cursor == "0":
                    scans[exchange.client] = exchange, []
                first, keys = scans[exchange.client]
                keys += reply[1]
                if reply[0] == "0":
                    yield from compare(first, exchange, keys, pattern[:5], pattern[:4] + "/")
            case _:
                yield f"unexpected: {exchange}"
    for group in {key[:4] for key in saved} - read_back:
        yield f"the parcels of {group} could not be read back"


def a_backup_has_a_posting_exactly_if_it_has_its_id(record: Record) -> Iterator[str]:
    for posting in record.of("restored-posting"):
        if (posting["exists"], posting["error"]) not in ((1, "IDREUSED"), (0, None)):
            yield f"{posting}"


def answers_come_within_4_s(record: Record) -> Iterator[str]:
    """Only a router that was itself paused or stopped may be late or drop a connection."""
    outages = record.of("outage")
    for exchange in record.exchanges:
        took_s = exchange.done - exchange.sent
        if (took_s > ANSWER_WITHIN_S or error_of(exchange.reply) == LOST) and not _excused(exchange, outages):
            yield f"after {took_s:.2f} s: {exchange}"


def _excused(exchange: Exchange, outages: list[dict[str, Any]]) -> bool:
    if exchange.client == RESTORED:
        return True  # Its times are the backup's.
    # A client that was resting learns of a killed router only when it next sends.
    lost_at_once = error_of(exchange.reply) == LOST and exchange.done - exchange.sent < ANSWER_WITHIN_S
    slack_s = ANSWER_WITHIN_S if lost_at_once else 0
    return any(
        exchange.router in outage["names"]
        and outage["since"] < exchange.done
        and exchange.sent < outage["at"] + slack_s
        for outage in outages
    )


def voters_stay_three_and_change_one_at_a_time(record: Record) -> Iterator[str]:
    """From `status`, and from the memberships that each copy logged as committed."""
    for sample in record.of("status"):
        if sample["min_voters"] < FEWEST_VOTERS:
            yield f"status: {sample}"
    versions: dict[int, dict[int, set[str]]] = defaultdict(dict)
    for entry in record.of("membership"):
        voters = set(entry["voters"].split(","))
        if len({voter.partition(":")[0] for voter in voters}) < FEWEST_VOTERS:
            yield f"too few voters: {entry}"
        if versions[entry["range"]].setdefault(entry["version"], voters) != voters:
            yield f"copies disagree: {entry}"
    for number, history in versions.items():
        for old, new in itertools.pairwise(sorted(history)):
            if len(history[old] ^ history[new]) > new - old:
                yield f"range {number} went from {history[old]} at {old} to {history[new]} at {new}"


def attacks_are_refused_and_reported_within_10_s(record: Record) -> Iterator[str]:
    """From each drill's own account, and by timing the log's illegal commands against polls of `alerts`."""
    for drill in record.of("drill"):
        report = drill["report"]
        if drill["status"] or report["took_effect"] or (report["reported_after_ms"] or 0) > REPORT_WITHIN_MS:
            yield f"{drill['name']} exited with {drill['status']}: {drill['stderr']} {report}"
    polls = record.of("alerts")
    illegal = {
        (command["time_ms"], culprit)
        for audit in record.of("audit")
        for command in audit["records"]
        if command["outcome"] == "illegal"
        for culprit in command["proposed_by"]
    }
    for time_ms, culprit in sorted(illegal):
        if not any(
            alert["accusation"] and alert["culprit"] == culprit and alert["last_seen_ms"] >= time_ms
            for poll in polls
            if time_ms <= poll["unix_ms"] <= time_ms + REPORT_WITHIN_MS
            for alert in poll["alerts"]
        ):
            yield f"no poll showed {culprit}'s illegal command of {time_ms} in time"


def no_one_is_falsely_accused(record: Record) -> Iterator[str]:
    """Before the first drill no one may be accused, and after it no evidence may be false."""
    honest_until = min((drill["since"] for drill in record.of("drill")), default=float("inf"))
    yield from {
        f"{alert['kind']} against {alert['culprit']}: {alert['detail']}"
        for poll in record.of("alerts")
        for alert in poll["alerts"]
        if alert["accusation"] and (poll["at"] < honest_until or alert["evidence"] is None)
    }


def the_audit_is_clean(record: Record) -> Iterator[str]:
    for audit in record.of("audit"):
        if audit["violations"]:
            yield f"{audit['violation_details']}"
        for command in audit["records"]:
            if len(set(command["signed_by"])) < SIGNERS_NEEDED:
                yield f"too few signers: {command}"


def the_cluster_heals_and_nothing_crashes(record: Record) -> Iterator[str]:
    return (event["what"] for event in record.of("trouble"))


def the_run_tested_something(record: Record) -> Iterator[str]:
    actions = Counter(command["action"] for audit in record.of("audit") for command in audit["records"])
    answered = Counter(
        each.command[0] for each in record.exchanges if not error_of(each.reply) and each.reply
    )
    counts = {
        kind: len(record.of(kind)) for kind in ("status", "alerts", "membership", "fault", "restored-posting")
    }
    counts["restored reads"] = sum(each.client == RESTORED and bool(each.reply) for each in record.exchanges)
    counts |= {action: actions[action] for action in ("divided", "moved")}
    counts |= {name: answered[name] for name in ("GET", "SET", "MSET", "EXEC", "ONCE", "RANGE", "SCAN")}
    if not record.of("upgrade"):
        counts |= moments.counts(record) | markets.counts(record)
    return (f"no {name} in the record" for name, count in counts.items() if not count)


PROMISES: list[Promise] = [
    each_tag_is_linearizable,
    commands_across_tags_have_one_order,
    tryagain_was_not_written,
    listings_hold_every_acknowledged_write,
    a_backup_has_a_posting_exactly_if_it_has_its_id,
    moments.a_snapshot_reads_the_same_until_it_is_dropped,
    moments.snapshots_and_backups_hold_no_effect_without_its_cause,
    answers_come_within_4_s,
    voters_stay_three_and_change_one_at_a_time,
    attacks_are_refused_and_reported_within_10_s,
    no_one_is_falsely_accused,
    the_audit_is_clean,
    the_cluster_heals_and_nothing_crashes,
    the_run_tested_something,
]


def holds(promise: Promise, record: Record) -> bool:
    """Also prints the verdict."""
    breaches = list(promise(record))
    print(f"{f'BROKEN {len(breaches)} times' if breaches else 'held'}: {promise.__name__}", flush=True)
    for breach in breaches[:SHOWN_BREACHES]:
        print("    " + breach[:SHOWN_CHARACTERS])
    return not breaches


def summary(record: Record) -> str:
    errors = Counter(filter(None, (error_of(each.reply) for each in record.exchanges)))
    actions = Counter(command["action"] for audit in record.of("audit")[-1:] for command in audit["records"])
    outages = record.of("outage")
    slow = sorted(record.exchanges, key=lambda each: each.sent - each.done)
    slowest_s = next((each.done - each.sent for each in slow if not _excused(each, outages)), 0)
    loads = [sample["load"] for sample in record.of("status")] or [0]
    reported_ms = max(
        (drill["report"].get("reported_after_ms") or 0 for drill in record.of("drill")), default=0
    )
    return (
        f"{len(record.exchanges)} commands, {len(record.of('fault'))} faults, "
        f"{len(record.of('drill'))} drills, {actions['divided']} splits, {actions['moved']} moves, "
        f"{actions['merged']} merges, {moments.counts(record)['AT']} reads of snapshots\n"
        f"errors: {dict(errors)}\n"
        f"slowest answer {slowest_s:.2f} s, slowest report {reported_ms} ms, "
        f"load average {min(loads):.0f} to {max(loads):.0f}"
    )
