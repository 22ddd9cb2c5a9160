#!/usr/bin/env python3
"""Draws a rack loss as SVG, from `countersign bench --json` and `scale.py watch`. Needs matplotlib."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", type=Path)
    parser.add_argument("repair", type=Path)
    parser.add_argument("lost_at_ms", type=int, help="the Unix time at which the rack was lost")
    parser.add_argument("output", type=Path)
    options = parser.parse_args()
    report = json.loads(options.load.read_text())
    load = report["timeline"][:-1]
    answers = map(json.loads, options.repair.read_text().splitlines())
    repair = [answer for answer in answers if "failed" not in answer]
    load_s, repair_s = ([(p["unix_ms"] - options.lost_at_ms) / 1000 for p in each] for each in (load, repair))

    figure, (rate, latency, ranges) = plt.subplots(3, sharex=True, figsize=(8, 7), layout="constrained")
    served = [(p["reads"]["count"] + p["writes"]["count"]) / report["interval_ms"] for p in load]
    rate.step(load_s, served, where="post")
    rate.set(ylabel="thousands served a second", ylim=(0, 1.2 * max(served)))
    for kind in ("reads", "writes"):
        latency.step(load_s, [point[kind]["p99_ms"] for point in load], where="post", label=kind)
    latency.set(ylabel="p99, ms", yscale="log", ylim=(1, None))
    latency.yaxis.set_major_formatter("{x:g}")
    for field, label in (("under_replicated", "short of a copy"), ("moves_open", "repairs open")):
        ranges.step(repair_s, [point[field] for point in repair], where="post", label=label)
    ranges.set(ylabel="ranges", xlabel="seconds since the rack was lost")
    for axes in (latency, ranges):
        axes.legend()
    for axes in (rate, latency, ranges):
        axes.axvline(0, color="grey", linestyle=":")
        axes.grid(alpha=0.3)
    figure.savefig(options.output)


if __name__ == "__main__":
    main()
