"""Makes a record: faults in an honest cluster, a stop and a resume, drills, a reading back, a restore."""

import contextlib
import functools
import json
import multiprocessing
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime
from multiprocessing.synchronize import Event
from pathlib import Path
from random import Random

from tests.dev import ClusterError

from . import clients, faults, markets, moments
from .record import READER, RESTORED, EventLog, Record, error_of
from .session import Session
from .testbed import SHAPE, Testbed

POLL_S = 0.5
CALM_S = 1.0
QUICK_DRILLS = ["unapproved-removal", "replay", "forked-log"]


@dataclass(frozen=True)
class Plan:
    programs: Path
    folder: Path
    seed: int
    rounds: int
    """How often to go through every fault, in a drawn order. 0 means the quick ones, once."""
    drills: list[str]
    older_programs: Path | None
    """If given, these run until the stop, and `programs` resume."""
    cuts: bool = False
    copies: int = 3


def list_drills(programs: Path) -> list[str]:
    return subprocess.check_output([programs / "countersign-drill", "list"], text=True).split()


def make_record(plan: Plan) -> None:
    shape = [*SHAPE, "--copies=5"] if plan.copies == 5 else SHAPE
    bed = Testbed(plan.older_programs or plan.programs, plan.folder, EventLog(plan.folder), shape)
    try:
        with bed.running():
            generations = _under_load(bed, plan)
        restore(bed, plan, generations)
    except ClusterError as trouble:
        bed.events.add("trouble", what=str(trouble))
    copy_from_logs(bed, plan)


def connector(bed: Testbed, plan: Plan) -> Callable[[str], Session]:
    return functools.partial(
        Session, routers=bed.routers, password=bed.password, folder=plan.folder, seed=plan.seed
    )


@contextlib.contextmanager
def clients_running(bed: Testbed, plan: Plan, crews: list[clients.Crew]) -> Iterator[None]:
    """Also polls `status` and `alerts`."""
    stop = multiprocessing.Event()
    connect = connector(bed, plan)
    workers = [multiprocessing.Process(target=clients.run_crew, args=(crew, connect, stop)) for crew in crews]
    poller = threading.Thread(target=_keep_polling, args=(bed, stop))
    for worker in workers:
        worker.start()
    poller.start()
    try:
        yield
    finally:
        stop.set()
        poller.join()
        for worker in workers:
            worker.join()
        if any(worker.exitcode for worker in workers):
            bed.events.add("trouble", what="a client failed")


def _under_load(bed: Testbed, plan: Plan) -> range:
    """Returns the generations of tags that clients used."""
    first_generation = clients.generation()
    random = Random(plan.seed)
    drawn = [fault for _ in range(plan.rounds) for fault in random.sample(faults.ALL, len(faults.ALL))]
    if plan.older_programs:
        bed.events.add("upgrade")
    else:
        bed.allow_purges()
    if plan.cuts:
        bed.prepare_cuts(bed.processes)
    try:
        crews = clients.CREWS + [moments.CREW, markets.CREW] * (not plan.older_programs)
        with clients_running(bed, plan, crews):
            strike(bed, (drawn or faults.QUICK) + faults.CUTS * plan.cuts, random)
            audit(bed)
            # Drills find processes by the ids in cluster.json, which resuming brings up to date.
            with bed.outage(list(bed.processes)):
                bed.stop_dev()
                bed.bin = plan.programs
                bed.start_dev()
            for name in plan.drills:
                bed.wait_until_healthy()
                drill(bed, name)
            bed.wait_until_healthy()
            if not plan.older_programs:
                bed.wait_until_merged()
    finally:
        generations = range(first_generation, clients.generation() + 1)
        clients.read_back(connector(bed, plan)(READER), generations)
        moments.read_back(connector(bed, plan)(READER), generations)
        poll(bed)
        audit(bed)
    return generations


def restore(source: Testbed, plan: Plan, generations: range) -> None:
    """Reads the backup through a new cluster, and asks it about the postings that raced with the backup."""
    record = Record.load(plan.folder)
    backup = record.of("backup")[-1]
    postings = [
        each.command
        for each in record.exchanges
        if each.command[0] == "ONCE"
        and each.client.startswith("clerk")
        and isinstance(each.reply, int)
        and backup["since"] - CALM_S < each.done < backup["at"] + CALM_S
    ]
    folder = plan.folder / RESTORED
    folder.mkdir()
    bed = Testbed(plan.programs, folder, source.events)
    with bed.running():
        if not bed.ask("restore", f"--from={source.backup}", f"--digest={backup['digest']}"):
            raise ClusterError("the restore failed")
        session = Session(RESTORED, bed.routers, bed.password, plan.folder, plan.seed)
        clients.read_back(session, generations)
        moments.read_back(Session(RESTORED, bed.routers, bed.password, plan.folder, plan.seed), generations)
        session = Session("prober", bed.routers, bed.password, folder, plan.seed)
        for identity, key in {(posting[1], posting[-2]) for posting in postings}:
            exists, reused = session.send(["EXISTS", key], ["ONCE", identity, "DEL", key])
            bed.events.add("restored-posting", key=key, exists=exists, error=error_of(reused))
        session.close()


def strike(bed: Testbed, drawn: list[faults.Fault], random: Random) -> None:
    for fault in drawn:
        time.sleep(CALM_S)
        bed.wait_until_healthy()
        victims = faults.Victims.draw(bed, random.choice(clients.GROUPS) + "-r", random)
        print(f"{time.strftime('%X')} {fault.__name__}", flush=True)
        bed.events.add("fault", name=fault.__name__, victims=vars(victims))
        fault(bed, victims)
    time.sleep(CALM_S)
    bed.wait_until_healthy()


def drill(bed: Testbed, name: str) -> None:
    print(f"{time.strftime('%X')} drill {name}", flush=True)
    since = time.monotonic()
    argv = [str(bed.bin / "countersign-drill"), name, f"--dir={bed.dir}", "--json", "--no-load"]
    ended = subprocess.run(argv, capture_output=True, text=True)
    report = json.loads(ended.stdout or "{}")
    bed.events.add(
        "drill", name=name, since=since, status=ended.returncode, stderr=ended.stderr, report=report
    )


def _keep_polling(bed: Testbed, stop: Event) -> None:
    while not stop.wait(POLL_S):
        poll(bed)


def poll(bed: Testbed) -> None:
    if status := bed.ask("status"):
        fields = ("ranges", "min_voters", "under_replicated", "moves_open", "log_height")
        bed.events.add("status", load=os.getloadavg()[0], **{field: status[field] for field in fields})
    if (alerts := bed.ask("alerts")) is not None:
        bed.events.add("alerts", alerts=alerts)


def audit(bed: Testbed) -> None:
    if findings := bed.ask("audit", "--list"):
        bed.events.add("audit", **findings)
    else:
        bed.events.add("trouble", what="audit gave no answer")


def copy_from_logs(bed: Testbed, plan: Plan) -> None:
    for log in [*bed.dir.glob("logs/*.log"), plan.folder / "output.log"]:
        for line in log.read_text().splitlines():
            if "panicked" in line:
                bed.events.add("trouble", what=f"{log.name}: {line}")
            elif '"membership committed"' in line:
                entry = json.loads(line)
                fields = {field: entry[field] for field in ("range", "version", "voters")}
                bed.events.add("membership", node=log.stem, **fields)
            elif '"image begun"' in line:
                entry = json.loads(line)
                begun_ms = datetime.fromisoformat(entry["timestamp"]).timestamp() * 1000
                bed.events.add("image", node=log.stem, range=entry["range"], begun_ms=begun_ms)
