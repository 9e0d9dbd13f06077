"""Draws the plots of journal/figures-up-to-0.3.0.md from benchmarks/results.json. It needs matplotlib."""

import json
from pathlib import Path

from matplotlib import pyplot

HERE = Path(__file__).parent
RESULTS = json.loads((HERE / "results.json").read_text())
FOLDER = HERE.parent / "journal" / "plots"


def latency_against_load() -> None:
    runs = RESULTS["load"]
    figure, axes = pyplot.subplots(figsize=(6, 3.5), layout="constrained")
    for name in "cycle p99", "merge p99", "merge p50":
        points = [(run["offered"], run[name]) for run in runs if name in run]
        axes.plot(*zip(*points, strict=True), "o-", label=name)
    axes.axhline(1000, color="grey", linestyle=":")
    axes.set(xlabel="cycles offered a second", ylabel="milliseconds", yscale="log", xlim=(0, None))
    axes.legend()
    figure.savefig(FOLDER / "latency-against-load.png", dpi=110)


def cost_against_size() -> None:
    figure, panels = pyplot.subplots(1, 2, figsize=(7, 3.2), layout="constrained")
    for axes, cost in zip(panels, ("server CPU ms", "MB written"), strict=True):
        for mix, runs in RESULTS["size"].items():
            axes.plot([run["rows"] for run in runs], [run[cost] for run in runs], "o", label=mix)
        axes.set(xlabel="rows in the trunk", ylabel=f"{cost} a cycle", xscale="log")
        axes.set_ylim(0, 1.1 * axes.get_ylim()[1])
    panels[0].legend()
    figure.savefig(FOLDER / "cost-against-size.png", dpi=110)


if __name__ == "__main__":
    latency_against_load()
    cost_against_size()
