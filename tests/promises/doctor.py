"""Shows that the judge can fail, by adding one lie at a time to a small part of a true record."""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from . import judge, markets, moments
from .clients import GROUPS
from .judge import Promise
from .record import READER, Command, Exchange, Record, Reply

TAG = GROUPS[0] + "-doctored}"
KEY, OTHER = TAG + "a", TAG + "b"
TRYAGAINLATER: Reply = {"error": "TRYAGAINLATER"}
UNKNOWN: Reply = {"error": "UNKNOWN"}
ABORTED: Reply = {"error": "EXECABORT"}
POSTING = ["ONCE", "1", "ADJUST", KEY, "5", "MIN", "0", "SET", OTHER, "5"]
WATCHED: list[tuple[Command, Reply]] = [(["WATCH", KEY], "OK"), (["GET", KEY], None)]
QUEUED: list[tuple[Command, Reply]] = [(["MULTI"], "OK"), (["SET", OTHER, "x"], "QUEUED")]
LOST: list[tuple[Command, Reply]] = [(["WATCH", KEY], "OK"), (["GET", KEY], TRYAGAINLATER)]

STORIES: dict[str, list[tuple[Command, Reply]]] = {
    "a stale read": [(["SET", KEY, "1"], "OK"), (["SET", KEY, "2"], "OK"), (["GET", KEY], "1")],
    "a TRYAGAINLATER that was written": [(["INCR", KEY], TRYAGAINLATER), (["GET", KEY], "1")],
    "an UNKNOWN that lands late": [
        (["SET", KEY, "1"], UNKNOWN),
        (["SET", KEY, "2"], "OK"),
        (["GET", KEY], "1"),
    ],
    "an INCR that counts twice": [(["INCR", KEY], UNKNOWN), (["GET", KEY], "2")],
    "half an MSET": [(["MSET", KEY, "1", OTHER, "1"], UNKNOWN), (["MGET", KEY, OTHER], ["1", None])],
    "a ONCE that runs twice": [(POSTING, 5), (POSTING, 10)],
    "an overdraft": [([*POSTING[:4], "-5", *POSTING[5:]], -5)],
    "an EXEC after a failed WATCH": [(["WATCH", KEY], TRYAGAINLATER), *QUEUED, (["EXEC"], ["OK"])],
    "half an ATOMIC": [
        (["ATOMIC", "SET", KEY, "1", "EXISTS", OTHER], {"error": "CONDITION"}),
        (["GET", KEY], "1"),
    ],
    "half a DELRANGE": [
        (["MSET", KEY, "1", OTHER, "1"], "OK"),
        (["DELRANGE", KEY, TAG + "c"], UNKNOWN),
        (["MGET", KEY, OTHER], [None, "1"]),
    ],
    "an EXEC that aborts for no reason": [*QUEUED, (["EXEC"], ABORTED)],
    "an error for an EXEC that is watching": [*WATCHED, *QUEUED, (["EXEC"], ABORTED)],
    "two aborts for one lost watch": [*LOST, *QUEUED, (["EXEC"], ABORTED), *QUEUED, (["EXEC"], ABORTED)],
    "an EXEC after a failed read": [*LOST, *QUEUED, (["EXEC"], ["OK"])],
    "nil after a failed read": [*LOST, *QUEUED, (["EXEC"], None)],
    "a watched EXEC that asks for a repeat": [*WATCHED, *QUEUED, (["EXEC"], TRYAGAINLATER)],
    "an aborted EXEC that ran": [
        (["WATCH", KEY], TRYAGAINLATER),
        *QUEUED,
        (["EXEC"], ABORTED),
        (["GET", OTHER], "x"),
    ],
    "a refused EXEC that ran": [*QUEUED, (["EXEC"], TRYAGAINLATER), (["GET", OTHER], "x")],
}
"""Each is one pipeline, so only the order of sending shows what is wrong."""


def _pipeline(story: list[tuple[Command, Reply]], client: str = READER, sent: float = 0) -> list[Exchange]:
    return [Exchange(client, 0, "router1", sent, sent + 1, *exchange) for exchange in story]


def _lies_about_snapshots() -> Iterator[tuple[str, Promise, Record]]:
    def story(before: list[Exchange], *after: tuple[Command, Reply]) -> Record:
        made = _pipeline([(["SNAPSHOT", "CREATE"], "T")], "auditor", sent=2)
        return Record(before + made + _pipeline(list(after), sent=4), [])

    saved, read = (["SET", KEY, "1"], "OK"), ["AT", "T", "GET", KEY]
    linearizable = judge.each_tag_is_linearizable
    yield "a snapshot that lacks an earlier write", linearizable, story(_pipeline([saved]), (read, None))
    yield "a snapshot with a later write", linearizable, story([], saved, (read, "1"))
    same = moments.a_snapshot_reads_the_same_until_it_is_dropped
    yield "a snapshot that changes", same, story([], (read, None), (read, "1"))
    yield "a snapshot that ends early", same, story([], (read, {"error": "NOSNAPSHOT"}))
    causal = moments.snapshots_and_backups_hold_no_effect_without_its_cause
    steps: list[tuple[Command, Reply]] = [(["ONCE", key, "INCR", key], 1) for key in moments.RING[:2]]
    ring = ["AT", "T", "MGET", *moments.RING]
    second_only: Reply = [None, "1", *[None] * (len(moments.RING) - 2)]
    yield "an effect without its cause", causal, story(_pipeline(steps, sent=2), (ring, second_only))
    yield "a ring of an earlier time", causal, story(_pipeline(steps), (ring, [None] * len(moments.RING)))
    tag = moments.SHORE[5]
    purged: list[tuple[Command, Reply]] = [
        (["SET", tag, "1"], "OK"),
        (["DELRANGE", *moments.SHORE[::39]], "OK"),
    ]
    yield "a tag that a DELRANGE skips", linearizable, Record(_pipeline([*purged, (["GET", tag], "1")]), [])


def _lies_across_tags() -> Iterator[tuple[str, list[Exchange]]]:
    one, other = (tag + "n" for tag in markets.tags_of(0)[:2])
    payment, both = ["ATOMIC", "ADD", one, "-5", "ADJUST", other, "5"], ["MGET", one, other]
    yield "half a payment", _pipeline([(payment, UNKNOWN), (both, ["-5", None])])
    yield "a refused payment that was made", _pipeline([(payment, TRYAGAINLATER), (both, ["-5", "5"])])
    made = _pipeline([(["SNAPSHOT", "CREATE"], "T"), (["AT", "T", *both], [None, "5"])], "auditor")
    yield "half a payment in a snapshot", made + _pipeline([(payment, [5])])
    writes = [each for key in (one, other) for each in _pipeline([(["INCR", key], 1)], key)]
    reads = _pipeline([(both, ["1", None])], "rival") + _pipeline([(both, [None, "1"])])
    yield "two writes that are seen in both orders", writes + reads


def _lies(record: Record) -> Iterator[tuple[str, Promise, Record]]:
    for name, exchanges in _lies_across_tags():
        yield name, judge.commands_across_tags_have_one_order, Record(exchanges, [])
    yield from _lies_about_snapshots()
    linearizable, listings = judge.each_tag_is_linearizable, judge.listings_hold_every_acknowledged_write
    for name, story in STORIES.items():
        yield name, linearizable, Record(_pipeline(story), [])
    raced = _pipeline(WATCHED) + _pipeline([*QUEUED, (["EXEC"], ["OK"])], sent=4)
    raced += _pipeline([(["SET", KEY, "1"], "OK")], "rival", sent=2)
    yield "an EXEC that ignores a WATCH", linearizable, Record(raced, [])
    again: list[tuple[Command, Reply]] = [*WATCHED, *QUEUED, (["EXEC"], None), *QUEUED, (["EXEC"], ABORTED)]
    yield "an abort after a new WATCH", linearizable, Record(_pipeline(LOST) + _pipeline(again, sent=2), [])

    def edited(
        about: str, chosen: Callable[[Any], object], change: Callable[[Any], dict[str, Any]]
    ) -> Record:
        exchanges = [
            each
            for each in record.exchanges
            if any(word.startswith(GROUPS[0] + about) for word in each.command)
            and not each.client.startswith(("watcher", "auditor"))
        ]
        index = next(index for index, each in enumerate(exchanges) if chosen(each))
        exchanges[index] = replace(exchanges[index], **change(exchanges[index]))
        return Record(exchanges, [])

    def is_final(each: Exchange) -> object:
        return each.client == READER and each.reply

    def is_saved(each: Exchange) -> bool:
        return each.reply == "OK"

    yield "a lost posting", linearizable, edited("-a", is_final, lambda each: {"reply": each.reply[:-2]})
    yield "a lost parcel", listings, edited(".", is_final, lambda each: {"reply": each.reply[2:]})
    yield (
        "an altered parcel",
        listings,
        edited(".", is_final, lambda each: {"reply": [*each.reply[:-1], "x"]}),
    )
    refused = edited(".", is_saved, lambda _: {"reply": TRYAGAINLATER})
    yield "a refused parcel that arrived", judge.tryagain_was_not_written, refused
    late = edited(".", is_saved, lambda each: {"done": each.sent + 4.1})
    yield "a late answer", judge.answers_come_within_4_s, late

    def with_events(*events: dict[str, Any]) -> Record:
        return Record([], [*record.events, *events])

    voters = judge.voters_stay_three_and_change_one_at_a_time
    last = max(record.of("membership"), key=lambda entry: entry["version"])
    following = last | {"version": last["version"] + 1}
    yield "two voters", voters, with_events(following | {"voters": "n1:0,n2:1"})
    swapped = "n99:99," + last["voters"].partition(",")[2]
    yield "a swap in one step", voters, with_events(following | {"voters": swapped})
    accusation = {"accusation": True, "kind": "replay", "culprit": "c1", "detail": "", "evidence": "signed"}
    poll = {"event": "alerts", "at": 0, "alerts": [accusation]}
    yield "a false accusation", judge.no_one_is_falsely_accused, with_events(poll)
    audit = record.of("audit")[0]
    illegal = audit["records"][0] | {"outcome": "illegal", "proposed_by": ["c9"]}
    unreported = with_events(audit | {"records": [illegal]})
    yield "an unreported command", judge.attacks_are_refused_and_reported_within_10_s, unreported
    forgotten = with_events({"event": "restored-posting", "exists": 1, "error": None})
    yield "a forgotten id", judge.a_backup_has_a_posting_exactly_if_it_has_its_id, forgotten
    yield "a violation", judge.the_audit_is_clean, with_events(audit | {"violations": 1})


def the_judge_catches_doctored_records(record: Record) -> Iterator[str]:
    for name, promise, doctored in _lies(record):
        if not list(itertools.islice(promise(doctored), 1)):
            yield f"{promise.__name__} missed {name}"
