#!/usr/bin/env python3
"""Draws docs/operate/scale.svg from scale.csv beside it. Needs matplotlib.

Each row is the highest rate that a cluster served. Rows of one series are joined by a line.
"""

import csv
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

TABLE = Path(__file__).resolve().parent.parent / "docs" / "operate" / "scale.csv"
DESIGN_NODES, DESIGN_MILLIONS_A_SECOND = 450, 1.5


def read_series() -> dict[str, list[tuple[int, float]]]:
    series: dict[str, list[tuple[int, float]]] = defaultdict(list)
    with TABLE.open(newline="") as table:
        for row in csv.DictReader(table):
            series[row["series"]].append((int(row["nodes"]), float(row["millions_a_second"])))
    return series


def main() -> None:
    # The same table then gives the same file, with its words as text.
    plt.rcParams.update({"svg.hashsalt": "scale", "svg.fonttype": "none"})
    figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
    for name, points in read_series().items():
        nodes, rates = zip(*sorted(points), strict=True)
        (line,) = axes.plot(nodes, rates, marker="o", linestyle="-" if len(points) > 1 else "", label=name)
        for point in points:
            label, colour = f"{point[1]:g}", line.get_color()
            axes.annotate(label, point, (0, 8), textcoords="offset points", ha="center", color=colour)
    design = f"The design's load: {DESIGN_MILLIONS_A_SECOND} million on {DESIGN_NODES} nodes"
    axes.axline((0, 0), (DESIGN_NODES, DESIGN_MILLIONS_A_SECOND), color="grey", linestyle=":", label=design)
    axes.margins(x=0.08, y=0.25)
    axes.set(xlabel="nodes", ylabel="most served, millions of operations a second", xlim=0, ylim=0)
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left", fontsize="small")
    figure.savefig(TABLE.with_suffix(".svg"), metadata={"Date": None})


if __name__ == "__main__":
    main()
