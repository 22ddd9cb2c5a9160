#!/usr/bin/env python3
"""Prints the figures of one `scripts/rack-loss` run.

journal/measurements/past-performance.md has their targets.
"""

import argparse
import json
from collections import Counter
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def p99_ms(intervals: list[Json]) -> float:
    """The slower of the reads' and the writes' p99 over all these intervals together."""
    worst_us = 0
    for kind in ("reads", "writes"):
        counts: Counter[int] = Counter()
        for interval in intervals:
            counts.update({int(latency_us): count for latency_us, count in interval[kind].items()})
        slower = 0
        for latency_us in sorted(counts, reverse=True):
            slower += counts[latency_us]
            if slower > counts.total() / 100:
                worst_us = max(worst_us, latency_us)
                break
    return round(worst_us / 1000, 1)


def judge(load: Json, samples: list[Json], lost_ms: int) -> Json:
    # Samples are a quarter of a second apart or more. The death is dated by the last one that lacks it, and
    # everything else by the first one that shows it, so no time comes out too short.
    before = [sample for sample in samples if not sample["dead"]]
    died_ms, done_before = before[-1]["unix_ms"] - before[-1]["status_ms"], before[-1]["moves_done"]
    due = min(sample["under_replicated"] for sample in before[-8:])
    after = samples[len(before) :]

    def seconds_until_all(*fields: str) -> float | None:
        reached = (sample for sample in after if sum(sample[field] for field in fields) >= done_before + due)
        return next((round((sample["unix_ms"] - died_ms) / 1000, 1) for sample in reached), None)

    finished_s = seconds_until_all("moves_done")
    repair_s = finished_s or (samples[-1]["unix_ms"] - died_ms) / 1000
    intervals = {int(start_ms): interval for start_ms, interval in load["histograms"].items()}

    def between(start_ms: float, end_ms: float) -> list[Json]:
        return [each for at_ms, each in intervals.items() if start_ms - load["interval_ms"] < at_ms < end_ms]

    repairing = between(died_ms, died_ms + 1000 * repair_s)
    return {
        "repairs_due": due,
        "approved_s": seconds_until_all("moves_done", "moves_open"),
        "finished_s": finished_s,
        "repairs_a_minute": round(min(due, samples[-1]["moves_done"] - done_before) * 60 / repair_s),
        "p99_before_ms": p99_ms(between(0, lost_ms - load["interval_ms"])),
        "p99_repairing_ms": p99_ms(repairing),
        "p99_worst_second_repairing_ms": max(p99_ms([interval]) for interval in repairing),
        "slowest_request_ms": max(load[kind]["max_ms"] for kind in ("reads", "writes")),
        "slowest_status_ms": max(sample["status_ms"] for sample in samples),
        "errors": sum(interval["errors"] for interval in intervals.values()),
        "last_error": load["last_error"],
        "most_slow_nodes": max(sample["slow"] for sample in samples),
        "wrong": load["wrong"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="the folder that scripts/rack-loss left")
    folder = parser.parse_args().dir
    load = json.loads((folder / "load.json").read_text())
    answers = map(json.loads, (folder / "repair.jsonl").read_text().splitlines())
    samples = [answer for answer in answers if "failed" not in answer]
    print(json.dumps(judge(load, samples, int((folder / "lost_at_ms").read_text()))))


if __name__ == "__main__":
    main()
