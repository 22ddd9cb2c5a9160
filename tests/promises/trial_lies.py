"""Shows that the trials' judges can fail, with one small false record for each thing that they check."""

from collections.abc import Iterator

from . import restores, rising, service
from .record import READER, Command, Event, Exchange, Record, Reply

TAG = rising.HOT_TAGS[0]
N, A, B = TAG + "n", TAG + "a0", TAG + "b0"
TRYAGAINLATER: Reply = {"error": "TRYAGAINLATER"}
UNKNOWN: Reply = {"error": "UNKNOWN"}

Story = list[tuple[Command, Reply]]

IN_TURN: dict[str, Story] = {
    "a stale read": [(["INCR", N], 1), (["GET", N], None)],
    "a read that goes back": [(["INCR", N], UNKNOWN), (["GET", N], "1"), (["MGET", N], [None])],
    "a read from the future": [(["GET", N], "1"), (["INCR", N], UNKNOWN)],
    "a write that counts twice": [(["INCR", N], UNKNOWN), (["GET", N], "2")],
    "a refused write that shows": [(["SET", A, "1"], TRYAGAINLATER), (["GET", A], "1")],
    "an UNKNOWN that lands late": [(["SET", A, "1"], UNKNOWN), (["SET", A, "2"], "OK"), (["GET", A], "1")],
}
PIPELINED: dict[str, Story] = {
    "a read that overtakes a write": [(["SET", A, "1"], "OK"), (["GET", A], None)],
    "a write that overtakes a read": [(["GET", N], "1"), (["INCR", N], 1)],
    "an effect without its cause": [(["GET", B], "1"), (["GET", A], None), (["SET", A, "1"], "OK")],
}
PROBED: Story = [(["GET", N], None), (["SET", A, "1"], "OK"), (["ONCE", "1", "ADJUST", N, "1"], 1)]


def _record(
    story: Story, *events: Event, client: str = READER, gap_s: float = 2, took_s: float = 1
) -> Record:
    starts = (1 + gap_s * number for number in range(len(story)))
    exchanges = [Exchange(client, 0, "r", at, at + took_s, *it) for at, it in zip(starts, story, strict=True)]
    return Record(exchanges, list(events))


def _lies() -> Iterator[tuple[str, Iterator[str]]]:
    for name, story in IN_TURN.items():
        yield name, rising.each_rising_key_is_linearizable(_record(story))
    for name, story in PIPELINED.items():
        yield name, rising.a_pipeline_keeps_its_order_within_a_tag(_record(story, gap_s=0))
    window = {"event": "window", "expect": "unbroken", "name": "", "since": 0, "at": 99}
    served = service.no_request_fails_or_waits_2_s
    yield "a wait of 2 s", served(_record(PROBED, window, client="probe", took_s=2))
    yield "a failure", served(_record([*PROBED, (["GET", N], TRYAGAINLATER)], window, client="probe"))
    believed = _record(PROBED, window | {"expect": "refused"}, client="probe")
    yield "a disk that is believed", service.an_unproved_disk_is_not_believed(believed)
    repair = {"event": "repair", "since_ms": 0, "unix_ms": 9}
    image = {"event": "image", "node": "n1", "range": 1, "begun_ms": 1}
    yield "a second transfer", service.a_repair_takes_one_transfer(_record([], repair, image, image))
    phase = {"event": "phase", "name": "filling", "since": 0, "at": 99}
    gap = _record([(["EXISTS"], 2), (["EXISTS"], 0)], phase, client="archive_reader")
    yield "half a restore", restores.a_restore_shows_whole_or_not_at_all(gap)


def the_judge_catches_false_records(_: Record) -> Iterator[str]:
    return (f"it missed {name}" for name, breaches in _lies() if not list(breaches))
