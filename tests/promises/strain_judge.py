"""What a record that `strain` made must show. Most of it is what any record must."""

import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

from . import judge
from .doctor import TRYAGAINLATER
from .judge import Promise
from .record import READER, Record, error_of

REFUSABLE = ("SET", "MSET", "DECRBY", "ONCE", "RANGE", "WATCH", "EXEC")
"""All that flooders send but `MULTI`, which needs no node, and which a router answers even in an overload."""
FEWEST_OF_EACH = 100
FEWEST_DISK_BYTES = 100 * 2**20


def the_flood_got_no_wrong_answer(record: Record) -> Iterator[str]:
    return (
        f"bench exited with {run['status']}: {run['stderr']}" for run in record.of("flood") if run["status"]
    )


def the_cluster_was_strained(record: Record) -> Iterator[str]:
    if not any(command["action"] == "moved" for audit in record.of("audit") for command in audit["records"]):
        yield "no copy moved"
    if record.of("strain")[0]["name"] == "cold":
        if sum(disk["bytes_read"] for disk in record.of("disk")) < FEWEST_DISK_BYTES:
            yield "the nodes read too little from disk"
        return
    floods = (each for each in record.exchanges if each.client.startswith("flooder"))
    outcomes = Counter((each.command[0], error_of(each.reply)) for each in floods)
    for outcome in itertools.product(REFUSABLE, (None, "TRYAGAINLATER")):
        if outcomes[outcome] < FEWEST_OF_EACH:
            yield f"only {outcomes[outcome]} of {outcome}"


def the_judge_catches_a_doctored_tag(record: Record) -> Iterator[str]:
    """Takes the first writes of one of the strain's own tags, and lies about them."""
    write = next(
        each
        for each in record.exchanges
        if each.client.startswith(("flooder", "loader")) and each.command[0] == "MSET" and each.reply == "OK"
    )
    tag = write.command[1].partition("}")[0] + "}"
    reading = replace(write, client=READER, sent=write.done + 1, done=write.done + 2)
    shown = replace(reading, command=["RANGE", tag, tag + "~"], reply=list(write.command[1:]))
    stories = {
        "the truth": [write, shown],
        "a lost write": [write, replace(shown, reply=[])],
        "a refused write that shows": [replace(write, reply=TRYAGAINLATER), shown],
    }
    for name, story in stories.items():
        if any(judge.each_tag_is_linearizable(Record(story, []))) == (name == "the truth"):
            yield f"misjudged {name}"


STRAIN_PROMISES: list[Promise] = [
    judge.each_tag_is_linearizable,
    judge.tryagain_was_not_written,
    judge.answers_come_within_4_s,
    the_flood_got_no_wrong_answer,
    judge.voters_stay_three_and_change_one_at_a_time,
    judge.no_one_is_falsely_accused,
    judge.the_audit_is_clean,
    judge.the_cluster_heals_and_nothing_crashes,
    the_cluster_was_strained,
    the_judge_catches_a_doctored_tag,
]
