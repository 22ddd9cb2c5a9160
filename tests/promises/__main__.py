"""Run `python3 -m tests.promises` from the repository's root, after `cargo build --release`."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from tests.dev import enter_own_network
from tests.launcher import PROGRAMS

from .doctor import the_judge_catches_doctored_records
from .judge import PROMISES, holds, summary
from .record import Record
from .run import QUICK_DRILLS, Plan, list_drills, make_record
from .strain import STRAINS, make_strained_record
from .strain_judge import STRAIN_PROMISES


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m tests.promises", description="See docs/trust/promises.md."
    )
    parser.add_argument("--long", action="store_true", help="every fault and every drill")
    parser.add_argument("--cuts", action="store_true", help="also cut links; needs root and nftables")
    parser.add_argument("--copies", type=int, choices=(3, 5), default=3, help="of each range")
    parser.add_argument("--strain", choices=STRAINS, help="faults in an overload, or with data on disk")
    parser.add_argument("--upgrade-from", type=Path, metavar="FOLDER", help="begin on these older programs")
    parser.add_argument("--rounds", type=int, default=2, help="how often --long goes through the faults")
    parser.add_argument("--drills", nargs="*", metavar="NAME", help="run only these drills")
    parser.add_argument(
        "--seed", type=int, default=1, help="chooses the commands, the faults and the victims"
    )
    parser.add_argument("--keep", action="store_true", help="keep the record even if every promise held")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge a record that was kept")
    return parser.parse_args()


def _all_held(record: Record) -> bool:
    print(summary(record))
    held = True
    promises = STRAIN_PROMISES if record.of("strain") else [*PROMISES, the_judge_catches_doctored_records]
    for promise in promises:
        if promise is promises[-1] and not held:
            break  # A lie proves nothing in a record that fails without it.
        held &= holds(promise, record)
    return held


def main() -> bool:
    options = _options()
    if options.judge:
        return _all_held(Record.load(options.judge))
    if options.cuts:
        enter_own_network()
    drills = options.drills
    if drills is None:
        drills = list_drills(PROGRAMS) if options.long else QUICK_DRILLS
    folder = Path(tempfile.mkdtemp(prefix="promises-"))
    print(f"recording in {folder}", flush=True)
    rounds = options.rounds * options.long
    plan = Plan(
        PROGRAMS, folder, options.seed, rounds, drills, options.upgrade_from, options.cuts, options.copies
    )
    if options.strain:
        make_strained_record(plan, options.strain)
    else:
        make_record(plan)
    held = _all_held(Record.load(folder))
    if held and not options.keep:
        shutil.rmtree(folder)
    return held


if __name__ == "__main__":
    sys.exit(not main())
