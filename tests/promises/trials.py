"""Hot keys, second losses, restarts and restores, each on a cluster of its own.

See docs/trust/promises.md.
"""

import argparse
import contextlib
import itertools
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from tests.dev import PATIENCE_S, ClusterError
from tests.launcher import PROGRAMS

from . import faults, judge, restores, rising, run, service
from .clients import GROUPS, Crew
from .record import READER, EventLog, Record
from .service import expecting
from .strain import ask_until_answered, repeating
from .testbed import DEAD_AFTER_S, Testbed
from .trial_lies import the_judge_catches_false_records

WATCH_S = 4.5
"""How long service is watched after a fault. It is longer than a router waits."""
OLD_TIMER_S = 70
"""Longer than the minute after which 0.3.0 believed any disk."""


def _announce(bed: Testbed, name: str) -> None:
    time.sleep(run.CALM_S)
    bed.wait_until_healthy()
    print(f"{time.strftime('%X')} {name}", flush=True)
    bed.events.add("fault", name=name)


def strike_hot_keys(bed: Testbed, random: Random) -> None:
    for fault in [
        faults.pause_a_leader_and_a_router,
        faults.kill_a_rack,
        faults.wipe_a_leader,
        faults.kill_a_router_and_a_leader,
        faults.pair_an_old_disk_with_a_lagging_copy,
        faults.strand_a_leader,
        faults.kill_everything,
    ]:
        _announce(bed, fault.__name__)
        fault(bed, faults.Victims.draw(bed, random.choice(rising.HOT_TAGS), random))


def lose_a_second_node(bed: Testbed, random: Random) -> None:
    """The second is an old copy of a range that was repaired, so the new copy is needed at once.

    A killed process closes its connections. A paused one falls silent, as a machine without power does.
    """
    for lose_rack, lose_node in itertools.product([bed.killed, bed.paused], repeat=2):
        _announce(bed, f"a rack is {lose_rack.__name__}, and then a node is {lose_node.__name__}")
        victims = faults.Victims.draw(bed, random.choice(rising.SPANS) + "-n", random)
        first, second = random.sample([victims.leader, victims.follower, victims.third], 2)
        rack, since = bed.rack_of(first), time.time()
        with contextlib.ExitStack() as down:
            with expecting(bed, "unbroken", f"the rack of {first} {lose_rack.__name__}"):
                down.enter_context(lose_rack(*rack))
                while not _whole_without(bed, rack):
                    if time.time() > since + PATIENCE_S:
                        raise ClusterError(f"not repaired after {PATIENCE_S} s: {bed.ask('status')}")
            bed.events.add("repair", since_ms=since * 1000)
            with expecting(
                bed, "unbroken", f"{second} {lose_node.__name__}, {time.time() - since:.1f} s later"
            ):
                down.enter_context(lose_node(second))
                time.sleep(WATCH_S)


def _whole_without(bed: Testbed, rack: list[str]) -> bool:
    status = bed.ask("status")
    noticed = status and all(node["state"] != "live" for node in status["nodes"] if node["name"] in rack)
    return bool(noticed and not status["under_replicated"])


def restart_beside_a_dead_node(bed: Testbed, random: Random) -> None:
    """Three nodes, so that no repair can stand in for the proof."""
    cases = [
        ("a crash with the other", 0, signal.SIGKILL, False),
        ("a crash after the other's death", DEAD_AFTER_S + 2, signal.SIGKILL, False),
        ("a clean stop and a reboot", 0, signal.SIGTERM, True),
        ("a reboot 2 s after the other", 2, signal.SIGKILL, True),
    ]
    for (case, gap_s, ending, reboots), lose in itertools.product(cases, [bed.killed, bed.paused]):
        _announce(bed, name := f"{case} ({lose.__name__})")
        dead, restarted = random.sample(bed.named(role="node"), 2)
        with lose(dead):
            time.sleep(gap_s)
            for label in (name, name + ", again"):
                with bed.killed(restarted, by=ending):
                    if reboots:
                        bed.lose_page(restarted)
                with expecting(bed, "resumed", label):
                    time.sleep(WATCH_S)


def crash_more_beside_a_dead_node(bed: Testbed, random: Random) -> None:
    for lose in (bed.killed, bed.paused):
        _announce(bed, f"a node and an approver are {lose.__name__}")
        dead, *others = random.sample(bed.named(role="node"), 3)
        with lose(dead, random.choice(bed.named(role="approver"))):
            for name, crashed in [
                ("one other crashes", others[:1]),
                ("both others crash", others),
                ("the coordinators crash too", [*others, *bed.named(role="coordinator")]),
            ]:
                with bed.killed(*crashed):
                    pass
                with expecting(bed, "resumed", f"{name} ({lose.__name__})"):
                    time.sleep(WATCH_S)


def restart_without_a_proof(bed: Testbed, random: Random) -> None:
    _announce(bed, "a power cut")
    dark, *others = random.sample(bed.named(role="node"), 3)
    with contextlib.ExitStack() as down:
        with bed.paused(dark, *others), bed.killed(*others):
            down.enter_context(bed.killed(dark))
            for name in (dark, *others):
                bed.lose_page(name)
        with expecting(bed, "refused", "a power cut, and one machine stays dark"):
            time.sleep(OLD_TIMER_S)
        if "restart-unproved" not in str(bed.ask("health")):
            bed.events.add("trouble", what="health did not say restart-unproved")
        bed.enact("vouch")
        with expecting(bed, "resumed", "operators have vouched"):
            time.sleep(WATCH_S)


def come_back_unaided(bed: Testbed, random: Random) -> None:
    """Each outage takes a majority or more, and ends with no operator's help."""

    def served(name: str) -> None:
        bed.wait_until_healthy()
        with expecting(bed, "resumed", name):
            time.sleep(run.CALM_S)

    _announce(bed, name := "a long pause of two nodes")
    with bed.paused(*random.sample(bed.named(role="node"), 2)):
        time.sleep(OLD_TIMER_S)
    served(name)
    _announce(bed, name := "a power cut, after which machines return one by one")
    with contextlib.ExitStack() as down:
        with bed.paused(*bed.processes):
            for process in random.sample(list(bed.processes), len(bed.processes)):
                down.callback(time.sleep, random.uniform(0, DEAD_AFTER_S))
                down.enter_context(bed.killed(process))
        for node in bed.named(role="node"):
            bed.lose_page(node)
    served(name)
    _announce(bed, name := "crashes in quick succession")
    for _ in range(20):
        with bed.killed(*random.sample(bed.named(role="node"), random.randint(1, 3))):
            pass
        time.sleep(random.uniform(0, 0.8))
    served(name)


def rotate_a_key_and_lose_a_disk(bed: Testbed, random: Random) -> None:
    emptied = random.choice(bed.named(role="node"))
    _announce(bed, "a new key and an empty disk")
    with expecting(bed, "unbroken", "a new key and an empty disk, beside two sound copies"):
        with bed.killed(emptied):
            bed.rotate_key(emptied)
            bed.wipe_disk(emptied)
            bed.lose_page(emptied)
        bed.wait_until_healthy()
    return_with_a_bad_disk(bed, random, rotates=True)


def return_with_a_bad_disk(bed: Testbed, random: Random, rotates: bool = False) -> None:
    """The only node that holds the latest writes is down."""
    for disk in ("an empty disk", "an old disk", "an old disk that was stopped cleanly"):
        _announce(bed, name := f"{'a new key and ' * rotates}{disk}, beside a lagging copy")
        spoiled, lagging, holder = random.sample(bed.named(role="node"), 3)
        with bed.killed(spoiled, by=signal.SIGTERM) if "cleanly" in disk else contextlib.nullcontext():
            bed.copy_disk(spoiled)
        bed.wait_until_healthy()
        with contextlib.ExitStack() as down:
            with bed.killed(lagging):
                time.sleep(3)
                down.enter_context(bed.killed(holder))
                with bed.killed(spoiled):
                    if rotates:
                        bed.rotate_key(spoiled)
                    (bed.wipe_disk if "empty" in disk else bed.restore_disk)(spoiled)
                    bed.lose_page(spoiled)
            with expecting(bed, "refused", name):
                time.sleep(4 * DEAD_AFTER_S)


@dataclass(frozen=True)
class Trial:
    strike: Callable[[Testbed, Random], None]
    shape: list[str]
    promises: list[judge.Promise]
    crews: list[Crew] = field(default_factory=lambda: [rising.PROBES])
    split_keys: list[str] = field(default_factory=lambda: rising.SPANS[1:])
    data: tuple[str, ...] = ("--keys=20000",)
    """What `bench` loads first, and then reads, writes and checks throughout."""


THREE = ["--nodes=3", "--racks=3", "--memory=256MiB"]
FIVE = ["--nodes=5", "--racks=5", "--memory=256MiB"]
TEN = ["--nodes=10", "--racks=5", "--memory=256MiB"]
SERVED: list[judge.Promise] = [service.no_request_fails_or_waits_2_s]
REPAIRED = [*SERVED, service.a_repair_takes_one_transfer]
GUARDED = [*SERVED, service.an_unproved_disk_is_not_believed]
TRIALS = {
    "hot": Trial(strike_hot_keys, FIVE, [], rising.HOT_CREWS, GROUPS[1:]),
    "second-loss": Trial(lose_a_second_node, TEN, REPAIRED),
    "second-loss-large": Trial(
        lose_a_second_node,
        TEN,
        REPAIRED,
        split_keys=rising.SPANS[4::4],
        data=("--keys=200000", "--value-bytes=4000"),
    ),
    "busy-repair": Trial(
        lose_a_second_node,
        FIVE,
        REPAIRED,
        split_keys=GROUPS[:1],
        data=("--keys=40000", "--value-bytes=4000", "--reads=0", "--distribution=uniform"),
    ),
    "restarts": Trial(restart_beside_a_dead_node, THREE, SERVED),
    "crashes": Trial(crash_more_beside_a_dead_node, THREE, SERVED),
    "outages": Trial(come_back_unaided, THREE, SERVED),
    "no-proof": Trial(restart_without_a_proof, THREE, GUARDED),
    "bad-disk": Trial(return_with_a_bad_disk, THREE, GUARDED),
    "new-key": Trial(rotate_a_key_and_lose_a_disk, THREE, GUARDED),
    "restores": Trial(
        restores.purge_and_restore,
        TEN,
        [*SERVED, restores.a_restore_shows_whole_or_not_at_all],
        [rising.PROBES, restores.CREW],
        rising.SPANS[1:] + restores.SPLIT_KEYS,
    ),
}
ALWAYS: list[judge.Promise] = [
    rising.each_rising_key_is_linearizable,
    rising.a_pipeline_keeps_its_order_within_a_tag,
    judge.answers_come_within_4_s,
    judge.voters_stay_three_and_change_one_at_a_time,
    judge.no_one_is_falsely_accused,
    judge.the_audit_is_clean,
    judge.the_cluster_heals_and_nothing_crashes,
    the_judge_catches_false_records,
]


@contextlib.contextmanager
def _busy(bed: Testbed, data: tuple[str, ...]) -> Iterator[None]:
    bed.run("bench", f"--dir={bed.dir}", *data, "--preload", "--duration=0s")

    def load() -> None:
        argv = [
            str(bed.bin / "countersign"),
            "bench",
            f"--dir={bed.dir}",
            *data,
            "--loaded",
            "--json",
        ]
        ended = subprocess.run([*argv, "--rate=3000", "--duration=10s"], capture_output=True, text=True)
        report = json.loads(ended.stdout or "{}")
        bed.events.add("flood", served=report.get("served"), stderr=ended.stderr)
        if report.get("wrong"):
            bed.events.add("trouble", what=f"bench got wrong answers: {report['examples']}")

    with repeating(load):
        yield


def _make_record(trial: Trial, plan: run.Plan) -> None:
    bed = Testbed(plan.programs, plan.folder, EventLog(plan.folder), trial.shape, trial.split_keys)
    random = Random(plan.seed)
    try:
        with bed.running():
            bed.allow_purges()
            bed.wait_until_healthy()
            try:
                with _busy(bed, trial.data), run.clients_running(bed, plan, trial.crews):
                    for _ in range(plan.rounds):
                        trial.strike(bed, random)
                    time.sleep(run.CALM_S)
                    bed.wait_until_healthy()
            finally:
                ask_until_answered(run.connector(bed, plan)(READER), rising.KEYS, lambda key: ["GET", key])
                run.audit(bed)
    except ClusterError as trouble:
        bed.events.add("trouble", what=str(trouble))
    run.copy_from_logs(bed, plan)


def _all_held(trial: Trial, record: Record) -> bool:
    print(judge.summary(record), *service.waits(record), sep="\n")
    verdicts = [judge.holds(promise, record) for promise in trial.promises + ALWAYS]
    return all(verdicts)


def main() -> bool:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises.trials", description=__doc__)
    parser.add_argument("trial", choices=TRIALS)
    parser.add_argument("--rounds", type=int, default=1, help="how often to go through its faults")
    parser.add_argument("--seed", type=int, default=1, help="chooses the commands and the victims")
    parser.add_argument("--keep", action="store_true", help="keep the record even if every promise held")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge a record that was kept")
    options = parser.parse_args()
    trial = TRIALS[options.trial]
    if options.judge:
        return _all_held(trial, Record.load(options.judge))
    folder = Path(tempfile.mkdtemp(prefix="promises-"))
    print(f"recording in {folder}", flush=True)
    _make_record(trial, run.Plan(PROGRAMS, folder, options.seed, options.rounds, [], None))
    held = _all_held(trial, Record.load(folder))
    if held and not options.keep:
        shutil.rmtree(folder)
    return held


if __name__ == "__main__":
    sys.exit(not main())
