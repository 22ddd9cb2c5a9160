"""Runs scripts that each show one bug on real processes. docs/internals/testing.md says what they need.

A script that open.txt lists is expected to fail, and no outcome of it fails the run, since timing decides some.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
LOGS = ROOT / "target" / "bugs"
LISTS = {
    name: [
        line.split() for line in (HERE / name).read_text().splitlines() if line and not line.startswith("#")
    ]
    for name in ("open.txt", "short.txt", "guards.txt")
}
OPEN, SHORT, GUARDED = ({words[0] for words in lines} for lines in LISTS.values())
# CI waits for the open ones. One of the others waits out a period of 20 minutes.
MOST_SECONDS, MOST_SECONDS_IF_OPEN = 2000, 300
# Other scripts' clusters can take the time that these have to spare, or the speed that their triggers need.
ALONE = {
    "cross-tag-deletes-serialize",
    "crowded-log-gets-nolog",
    "deep-pipeline-late-in-outage",
    "deletes-sharing-a-tag-serialize",
    "dropped-snapshot-comes-back",
    "full-tag-stops-stream",
    "paced-pipeline-answered-late",
    "short-memory-runs-value-as-commands",
    "short-memory-swallows-commands",
    "slow-log-starves-short-pipeline",
}


def last_lines(name: str, count: int) -> list[str]:
    lines = (LOGS / f"{name}.log").read_text(errors="replace").strip().splitlines()
    return [line[:200] for line in lines[-count:]]


def run(name: str) -> str:
    """Prints the script's outcome and last line, and returns how it counts."""
    started, log = time.monotonic(), LOGS / f"{name}.log"
    seconds = MOST_SECONDS_IF_OPEN if name in OPEN else MOST_SECONDS
    # SIGTERM lets the script end its cluster.
    command = [
        "timeout",
        "--kill-after=20",
        str(seconds),
        sys.executable,
        "-B",
        str(HERE / f"{name}.py"),
    ]
    with log.open("w") as output:
        status = subprocess.run(command, cwd=ROOT, stdout=output, stderr=output, check=False).returncode
    outcome = {0: "held", 1: "showed"}.get(status, "set-up failed")
    is_expected = name in OPEN and "CONTROL" not in os.environ
    last = "".join(last_lines(name, 1))
    known = " (known issue)" if is_expected else ""
    print(f"{name}: {outcome}{known} in {time.monotonic() - started:.0f} s: {last}", flush=True)
    return "skipped" if is_expected else "failed" if status else "passed"


def flaws(scripts: set[str]) -> Iterator[str]:
    """Each script must be in just one list, and each guard must be a test that CI runs and expects to pass."""
    counts = Counter([*OPEN, *SHORT, *GUARDED])
    for name in sorted(scripts | set(counts)):
        if name not in scripts:
            yield f"{name} is listed, but there is no such script"
        elif counts[name] != 1:
            yield f"{name} must be in exactly one of {', '.join(LISTS)}"
    for name in sorted(OPEN):
        if f"`{name}`" not in (ROOT / "docs" / "known-issues.md").read_text():
            yield f"{name} is open, but is not in docs/known-issues.md"
    for name, file, test in LISTS["guards.txt"]:
        source = (ROOT / file).read_text() if (ROOT / file).exists() else ""
        found = re.search(rf"((?:#\[.*\n *)+)(?:async )?fn {test}\(", source)
        if not found or "test" not in found[1] or re.search("ignore|should_panic", found[1]):
            yield f"{name} has lost its guard: {file} has no test {test} that must pass"


def main() -> None:
    scripts = {path.stem for path in HERE.glob("*-*.py")}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="the scripts to run; by default, all")
    group = parser.add_mutually_exclusive_group()
    group.add_argument("--open", action="store_true", help="only those of known issues")
    group.add_argument("--fixed", action="store_true", help="only those of bugs that are fixed")
    group.add_argument("--short", action="store_true", help="only those that short.txt lists")
    group.add_argument("--check", action="store_true", help="none, but check the lists")
    parser.add_argument("--jobs", type=int, default=4, help="how many run at once")
    options = parser.parse_args()
    if options.check:
        sys.exit("\n".join(f"error: {flaw}" for flaw in flaws(scripts)) or None)
    if unknown := {*options.names, *OPEN, *SHORT, *ALONE} - scripts:
        sys.exit(f"error: there is no script called {' or '.join(sorted(unknown))}")
    names = set(options.names) or (SHORT if options.short else scripts)
    names = names & OPEN if options.open else names - OPEN if options.fixed else names
    LOGS.mkdir(parents=True, exist_ok=True)
    results = {name: run(name) for name in sorted(names & ALONE)}
    with ThreadPoolExecutor(options.jobs) as pool:
        others = sorted(names - ALONE)
        results.update(zip(others, pool.map(run, others)))
    failed = [name for name, result in results.items() if result == "failed"]
    for name in failed:
        print(f"\n{name} ended with:", *last_lines(name, 8), sep="\n    ")
    if failed:
        print("\nThese failed:", *failed)
    counts = Counter(results.values())
    print(f"bugs: {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
