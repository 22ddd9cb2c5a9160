"""Makes a record of faults in a cluster that has too much work, or too little memory.

Each strain adds clients of its own to some of the usual ones. They use tags too, so one model judges all.
"""

import contextlib
import functools
import itertools
import json
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from random import Random

from tests.dev import ClusterError

from . import faults, run
from .clients import GROUPS, READ_BACK_PATIENCE_S, Crew, Script, any_command, clerk, mixer, tokens, watcher
from .record import READER, Command, EventLog, Record, is_unanswered
from .session import Session
from .testbed import Testbed

USUAL: Crew = [(mixer, 0), (mixer, 3), (mixer, 1), (mixer, 4), (watcher, 0), (watcher, 1), (clerk, 0)]
BATCH_TAGS = 50

FLOOD = ["--keys=200000", "--rate=800000", "--connections=800", "--pipeline=1000", "--duration=20s"]
BUILD_UP_S = 5
BURST_TAGS = 20

ARCHIVE_TAGS = 64_000
ARCHIVE_VALUE_BYTES = 3000
"""With three keys to a tag, that makes 576 MB, in 16 ranges."""
TICK_S = 0.03
TAGS_PER_TICK = 6
EVICT_EVERY_S = 0.1


def flooder(session: Session) -> Iterator[float]:
    """Deep pipelines on new tags of its own. Every write leaves a trace that nothing later covers."""
    draw = session.random

    def write(tag: str, number: int) -> Command:
        key, value = f"{tag}k{number}", f"{tag}v{number}"
        return draw.choice(
            [
                *[["SET", key, value]] * 2,
                ["MSET", key, value, key + "x", value],
                ["DECRBY", tag + "n", str(2**number)],
                ["ONCE", str(number), "ADJUST", tag + "m", str(2**number), "MIN", "0", "SET", key, value],
            ]
        )

    def visit(tag: str) -> list[Command]:
        watch = [["WATCH", tag + "w"]] * (draw.random() < 0.3)
        transaction = [*watch, ["MULTI"], write(tag, 1), write(tag, 2), ["EXEC"]]
        return [write(tag, 0), *transaction, write(tag, 3), ["RANGE", tag, tag + "~"]]

    while True:
        numbers = (draw.getrandbits(40) for _ in range(BURST_TAGS))
        tags = [f"{draw.choice(GROUPS)}-{session.name}.{number:x}}}" for number in numbers]
        session.send(*itertools.chain.from_iterable(map(visit, tags)), torn_s=draw.choice([0, 0.05, 0.5]))
        yield draw.uniform(0, 1)


def _archive_tag(number: int) -> str:
    return f"{GROUPS[number % len(GROUPS)]}-c{number}}}"


def _archive_value(session: Session) -> str:
    return session.random.randbytes(ARCHIVE_VALUE_BYTES // 2).hex()


def archivist(session: Session) -> Iterator[float]:
    """At each tick of the clock, all archivists fall on the same few tags, which have long been untouched."""
    draw, values = session.random, tokens(session)
    while True:
        tick = Random(int(time.monotonic() / TICK_S))
        tags = [_archive_tag(tick.randrange(ARCHIVE_TAGS)) for _ in range(TAGS_PER_TICK)]
        commands = [
            any_command(draw, tag, draw.choice([next(values), _archive_value(session)]), {})
            for tag in draw.sample(tags, 3)
            for _ in range(draw.randint(1, 3))
        ]
        session.send(*commands)
        yield TICK_S - time.monotonic() % TICK_S


def ask_until_answered(session: Session, tags: list[str], command: Callable[[str], Command]) -> None:
    """A retry is made afresh, so that a refused value is never sent again."""
    for start in range(0, len(tags), BATCH_TAGS):
        batch, deadline = tags[start : start + BATCH_TAGS], time.monotonic() + READ_BACK_PATIENCE_S
        while batch := list(
            itertools.compress(batch, map(is_unanswered, session.send(*map(command, batch))))
        ):
            if time.monotonic() > deadline:
                raise ClusterError(f"{session.name} got no answer about {batch[0]}")
            time.sleep(0.05)
    session.close()


@contextlib.contextmanager
def repeating(step: Callable[[], None]) -> Iterator[None]:
    stop = threading.Event()

    def repeat() -> None:
        while not stop.is_set():
            step()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def _overload(bed: Testbed, _: run.Plan) -> Callable[[], None]:
    """All nodes share one core, and `bench` offers them several times what they can serve."""
    bed.confine_nodes({max(os.sched_getaffinity(0))})

    def flood() -> None:
        argv = [str(bed.bin / "countersign"), "bench", f"--dir={bed.dir}", "--json", *FLOOD]
        ended = subprocess.run(argv, capture_output=True, text=True)
        report = json.loads(ended.stdout or "{}")
        figures = {field: report.get(field) for field in ("served", "errors", "wrong", "examples")}
        bed.events.add("flood", status=ended.returncode, stderr=ended.stderr, **figures)

    return flood


def _cold(bed: Testbed, plan: run.Plan) -> Callable[[], None]:
    """Each node holds nearly three times its memory, and the kernel may cache none of it."""
    session = run.connector(bed, plan)("loader")

    def fill(tag: str) -> Command:
        return ["MSET", *(word for key in "abc" for word in (tag + key, _archive_value(session)))]

    ask_until_answered(session, list(map(_archive_tag, range(ARCHIVE_TAGS))), fill)

    def evict() -> None:
        bed.evict_tables()
        time.sleep(EVICT_EVERY_S)

    return evict


def _crews(script: Script, count: int, size: int) -> list[Crew]:
    return [[(script, size * crew + number) for number in range(size)] for crew in range(count)]


@dataclass(frozen=True)
class Strain:
    memory: str
    prepare: Callable[[Testbed, run.Plan], Callable[[], None]]
    """Returns what to do over and over while the faults strike."""
    crews: list[Crew]
    faults: list[faults.Fault]
    relents: bool = False
    """Whether the strain ends after each fault, and so leaves the cluster to heal in peace."""


FLOODERS = [USUAL, *_crews(flooder, count=4, size=16)]
STRAINS = {
    "overload": Strain(
        "1GiB",
        _overload,
        FLOODERS,
        [
            faults.kill_a_rack,
            faults.pause_a_leader_and_a_router,
            faults.kill_a_router_and_a_leader,
            faults.lose_a_rack_until_it_is_repaired,
            faults.lose_a_majority,
            faults.wipe_a_leader,
        ],
    ),
    "surges": Strain(
        "1GiB",
        _overload,
        FLOODERS,
        [
            faults.kill_a_rack,
            faults.pause_a_leader_and_a_router,
            faults.kill_a_router_and_a_leader,
            faults.lose_a_majority,
            faults.wipe_a_leader,
            faults.strand_a_leader,
        ],
        relents=True,
    ),
    "cold": Strain(
        "128MiB",
        _cold,
        [USUAL, *_crews(archivist, count=3, size=2)],
        [
            faults.pause_a_leader_and_a_router,
            faults.lose_a_rack_until_it_is_repaired,
            faults.wipe_a_leader,
            faults.restart_a_source_during_repair,
            faults.kill_everything_during_repair,
            faults.lose_a_rack_until_it_is_repaired,
        ],
    ),
}


def make_strained_record(plan: run.Plan, name: str) -> None:
    strain = STRAINS[name]
    shape = ["--nodes=5", "--racks=5", f"--memory={strain.memory}"]
    split_keys = [*(f"key:{digit}" for digit in "123456789abcdef"), *GROUPS]
    bed = Testbed(plan.programs, plan.folder, EventLog(plan.folder), shape, split_keys)
    bed.events.add("strain", name=name)
    try:
        with bed.running():
            step = strain.prepare(bed, plan)
            try:
                with run.clients_running(bed, plan, strain.crews):
                    _strike(bed, strain, step, Random(plan.seed))
                bed.events.add("disk", bytes_read=sum(map(bed.bytes_read_from_disk, bed.named(role="node"))))
            finally:
                _read_back(bed, plan)
                run.audit(bed)
    except ClusterError as trouble:
        bed.events.add("trouble", what=str(trouble))
    run.copy_from_logs(bed, plan)


def _strike(bed: Testbed, strain: Strain, step: Callable[[], None], random: Random) -> None:
    def amid_a_surge(fault: faults.Fault) -> faults.Fault:
        @functools.wraps(fault)
        def strained(bed: Testbed, victims: faults.Victims) -> None:
            with repeating(step):
                time.sleep(BUILD_UP_S)
                fault(bed, victims)

        return strained

    if strain.relents:
        run.strike(bed, list(map(amid_a_surge, strain.faults)), random)
    else:
        with repeating(step):
            run.strike(bed, strain.faults, random)


def _read_back(bed: Testbed, plan: run.Plan) -> None:
    """Every tag that a command named, even if all were refused."""
    words = (word for each in Record.load(plan.folder).exchanges for word in each.command)
    tags = {word.partition("}")[0] + "}" for word in words if word.startswith("{")}
    ask_until_answered(run.connector(bed, plan)(READER), sorted(tags), lambda tag: ["RANGE", tag, tag + "~"])
