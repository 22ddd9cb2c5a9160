"""Power cuts among other faults and drills, in a cluster with cells and forwarders.

Start it by hand, as `python3 -m tests.promises.blackouts`. It needs root, loop devices, nftables and `cc`.
"""

import argparse
import contextlib
import multiprocessing
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from random import Random
from time import sleep

from tests.dev import ClusterError, enter_own_network
from tests.launcher import PROGRAMS

from . import books, clients, faults, judge, markets, moments, run
from .faults import BRIEF_S, FATAL_S, Victims
from .power import PoweredTestbed
from .record import READER, EventLog, Record
from .session import Session
from .testbed import DEAD_AFTER_S

SHAPE = [
    "--nodes=24",
    "--racks=8",
    "--cell-size=12",
    "--feeders=1",
    "--range-bytes=256KiB",
    "--memory=256MiB",
]
ROUTERS = 8
"""The fewest that forward for each other."""
CREWS = [*clients.CREWS[:2], *clients.CREWS[3:], moments.CREW, markets.CREW]
DRILLS = [*run.QUICK_DRILLS, "cross-cell", "hidden-moves"]
BOOKS = "books"


def darken_a_leader(bed: PoweredTestbed, victims: Victims) -> None:
    with bed.dark(victims.leader):
        sleep(BRIEF_S)


def darken_a_rack_during_a_backup(bed: PoweredTestbed, victims: Victims) -> None:
    with ThreadPoolExecutor(1) as pool:
        backup = pool.submit(bed.back_up)
        sleep(0.3)
        with bed.dark(*bed.rack_of(victims.leader)):
            sleep(FATAL_S)
        backup.result()


def darken_everything(bed: PoweredTestbed, _: Victims) -> None:
    with bed.dark(*bed.processes):
        pass


def darken_everything_again_as_it_starts(bed: PoweredTestbed, victims: Victims) -> None:
    darken_everything(bed, victims)
    sleep(1)
    darken_everything(bed, victims)


def darken_everything_during_repair(bed: PoweredTestbed, victims: Victims) -> None:
    rack = bed.rack_of(victims.leader)
    with bed.dark(*rack):
        sleep(DEAD_AFTER_S + 1)
        with bed.dark(*(name for name in bed.processes if name not in rack)):
            pass


def darken_three_voters_and_light_the_leader_last(bed: PoweredTestbed, victims: Victims) -> None:
    with bed.dark(victims.leader):
        with bed.dark(victims.follower, victims.third):
            pass
        sleep(BRIEF_S)


def darken_approvers_and_the_survivors_of_a_leader(bed: PoweredTestbed, victims: Victims) -> None:
    """The approvers hold deposits for the leader, which returns first."""
    with ExitStack() as others:
        with bed.dark(victims.leader):
            sleep(BRIEF_S)
            others.enter_context(bed.dark(victims.follower, victims.third, *bed.named(role="approver")))
        sleep(0.5)


def darken_half_the_routers_and_the_feeder(bed: PoweredTestbed, victims: Victims) -> None:
    routers = list(bed.routers)
    with bed.dark(*routers[routers.index(victims.router) % 2 :: 2], "feeder1"):
        sleep(2 * BRIEF_S)


def stall_each_router_in_turn(bed: PoweredTestbed, _: Victims) -> None:
    """Two of them forward for each cell."""
    for router in bed.routers:
        with bed.paused(router):
            sleep(0.8)


def cut_off_an_approver_and_the_coordinator_during_repair(bed: PoweredTestbed, victims: Victims) -> None:
    with (
        bed.parted([victims.approver, bed.ask("status")["coordinator"]], bed.processes),
        bed.dark(victims.leader),
    ):
        sleep(FATAL_S)


FAULTS: list[Callable[[PoweredTestbed, Victims], None]] = [
    darken_a_leader,
    faults.pause_a_leader_and_a_router,
    darken_a_rack_during_a_backup,
    darken_everything,
    faults.kill_a_router_and_a_leader,
    faults.cut_off_a_leader_with_a_router,
    darken_three_voters_and_light_the_leader_last,
    faults.wipe_a_leader,
    stall_each_router_in_turn,
    darken_approvers_and_the_survivors_of_a_leader,
    faults.cut_off_a_rack_with_an_approver,
    darken_half_the_routers_and_the_feeder,
    faults.kill_the_control_plane_and_a_leader,
    darken_everything_during_repair,
    faults.pause_a_rack,
    faults.lose_a_majority,
    cut_off_an_approver_and_the_coordinator_during_repair,
    faults.kill_a_rack,
    darken_everything_again_as_it_starts,
]


@contextlib.contextmanager
def _books_kept(bed: PoweredTestbed, plan: run.Plan) -> Iterator[None]:
    """They have a record of their own, since the judges of `clients` would not know their keys."""
    connect = run.connector(bed, replace(plan, folder=plan.folder / BOOKS))
    argv = bed.processes["feeder1"]["argv"]
    feeder = {"feeder1": argv[argv.index("--listen") + 1]}

    def to_feeder(name: str) -> Session:
        return Session(name, feeder, bed.password, plan.folder / BOOKS, plan.seed)

    stop = multiprocessing.Event()
    crews = [*((crew, connect) for crew in books.CREWS), ([(books.consumer, 0)], to_feeder)]
    workers = [multiprocessing.Process(target=clients.run_crew, args=(*it, stop)) for it in crews]
    for worker in workers:
        worker.start()
    try:
        yield
    finally:
        stop.set()
        for worker in workers:
            worker.join()
    if any(worker.exitcode for worker in workers):
        bed.events.add("trouble", what="a client of the books failed")
    books.read_back(connect(READER), to_feeder(READER), int(time.time() * 1000))


def _strike(bed: PoweredTestbed, plan: run.Plan, names: list[str] | None) -> None:
    random = Random(plan.seed)
    for fault in [it for name in names for it in FAULTS if it.__name__ == name] if names else FAULTS:
        sleep(run.CALM_S)
        bed.wait_until_healthy()
        victims = Victims.draw(
            bed, random.choice([*books.BANKS, random.choice(clients.GROUPS) + "-r"]), random
        )
        print(f"{time.strftime('%X')} {fault.__name__}", flush=True)
        bed.events.add("fault", name=fault.__name__, victims=vars(victims))
        fault(bed, victims)
    bed.wait_until_healthy()
    run.audit(bed)
    for name in plan.drills:
        bed.list_processes_for_drills()
        run.drill(bed, name)
        bed.wait_until_healthy()


def make_record(plan: run.Plan, names: list[str] | None, ignoring_syncs: bool) -> None:
    (plan.folder / BOOKS).mkdir()
    (plan.folder / BOOKS / "events.jsonl").symlink_to("../events.jsonl")
    splits = sorted([*clients.GROUPS[1:], *(group + "~" for group in clients.GROUPS)])
    bed = PoweredTestbed(plan.programs, plan.folder, EventLog(plan.folder), SHAPE, splits, ROUTERS)
    try:
        with bed.running():
            bed.give_out_disks(ignoring_syncs)
            add = ["add", books.BACKGROUND_USER, "--background", "--password-stdin"]
            bed.cli("user", f"--users={bed.dir / 'users.toml'}", *add, input=bed.password, check=True)
            bed.wait_until_healthy()
            bed.allow_purges()
            bed.wait_until_healthy()
            first = clients.generation()
            with _books_kept(bed, plan), run.clients_running(bed, plan, CREWS):
                _strike(bed, plan, names)
            generations = range(first, clients.generation() + 1)
            clients.read_back(run.connector(bed, plan)(READER), generations)
            moments.read_back(run.connector(bed, plan)(READER), generations)
            run.poll(bed)
            run.audit(bed)
            bed.run("feed", "verify", bed.disks["feeder1"].path / "to")
        if bed.backup.exists():
            run.restore(bed, plan, generations)
    except (ClusterError, subprocess.TimeoutExpired) as trouble:
        bed.events.add("trouble", what=str(trouble))
    finally:
        subprocess.run(["umount", "--lazy", plan.folder / "disks"])
    run.copy_from_logs(bed, plan)


def a_power_cut_is_never_taken_for_a_bad_disk(record: Record) -> Iterator[str]:
    wiped = {
        it["victims"]["leader"] for it in record.of("fault") if it["name"] == faults.wipe_a_leader.__name__
    }
    yield from {
        f"{alert['kind']}: {alert['culprit']}: {alert['detail']}"
        for poll in record.of("alerts")
        for alert in poll["alerts"]
        if alert["kind"].startswith(("disk-", "writes-")) and alert["culprit"] not in wiped
    }


def the_cuts_lost_writes_amid_every_kind_of_work(record: Record) -> Iterator[str]:
    """Ranges seldom merge beside so many snapshots, so that is left to the usual run."""
    if not any("/wal/" in file for it in record.of("power") for file in it["files_that_lost_writes"]):
        yield "no cut took a write from a log"
    yield from (it for it in judge.the_run_tested_something(record) if "merged" not in it)


def all_held(folder: Path) -> bool:
    record, ledger = Record.load(folder), Record.load(folder / BOOKS)
    lost = [file for it in record.of("power") for file in it["files_that_lost_writes"]]
    logs = sum("/wal/" in file for file in lost)
    print(judge.summary(record))
    print(
        f"{len(record.of('power'))} power cuts took writes from {len(lost)} files, of which {logs} are logs"
    )
    print(", ".join(f"{count} {name}" for name, count in books.counts(ledger).items()))
    usual = [it for it in judge.PROMISES if it is not judge.the_run_tested_something]
    own = [a_power_cut_is_never_taken_for_a_bad_disk, the_cuts_lost_writes_amid_every_kind_of_work]
    verdicts = [judge.holds(it, record) for it in usual + own]
    return all(
        verdicts + [judge.holds(it, ledger) for it in [*books.PROMISES, judge.answers_come_within_4_s]]
    )


def main() -> bool:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises.blackouts", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="chooses the commands and the victims")
    parser.add_argument("--faults", nargs="+", choices=[it.__name__ for it in FAULTS], metavar="NAME")
    parser.add_argument("--drills", nargs="*", default=DRILLS, metavar="NAME")
    parser.add_argument(
        "--ignore-syncs", action="store_true", help="make the disks lie, so the run must fail"
    )
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge a record that was kept")
    options = parser.parse_args()
    if options.judge:
        return all_held(options.judge)
    enter_own_network()
    folder = Path(tempfile.mkdtemp(prefix="blackouts-")).resolve()
    print(f"recording in {folder}", flush=True)
    plan = run.Plan(PROGRAMS, folder, options.seed, 0, options.drills, None)
    make_record(plan, options.faults, options.ignore_syncs)
    if held := all_held(folder):
        shutil.rmtree(folder)
    return held


if __name__ == "__main__":
    sys.exit(not main())
