"""Measures where the machines' time goes during a run: computing, sending, on disk or waiting.

    python benchmarks/time_spent.py sample eth0 > a.jsonl      # on every machine, until it is stopped
    python benchmarks/time_spent.py table BEGIN END *.jsonl    # between two Unix times

A process's *loop* is its main thread. It is computing, queued for a core, or asleep until a message or a timer comes.
A role whose busiest loop seldom sleeps limits the rate, however idle the machines are.
"""

import json
import statistics
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import click
import psutil

ROLES = {"front", "blobs", "index", "journal", "keeper", "home"}


@click.group()
def main() -> None:
    pass


def read_processes() -> dict[int, dict]:
    found = {}
    for process in psutil.process_iter():
        with suppress(psutil.Error, OSError):
            last_word = (process.cmdline() or [""])[-1]
            running, queued, _ = Path(f"/proc/{process.pid}/schedstat").read_text().split()
            if cpu := sum(process.cpu_times()[:2]):
                role = last_word if last_word in ROLES else f"({process.name().partition('/')[0]})"
                found[process.pid] = {
                    "role": role,
                    "cpu": cpu,
                    "loop": int(running) / 1e9,
                    "queued": int(queued) / 1e9,
                    "rss": process.memory_info().rss,
                }
    return found


@main.command()
@click.argument("interface")
def sample(interface: str) -> None:
    while True:
        link = psutil.net_io_counters(pernic=True)[interface]
        disk = max(psutil.disk_io_counters(perdisk=True).values(), key=lambda each: each.write_bytes)
        totals = psutil.cpu_times()._asdict() | {
            "time": time.time(),
            "sent": link.bytes_sent,
            "received": link.bytes_recv,
            "written": disk.write_bytes,
            "read": disk.read_bytes,
            "disk_busy": disk.busy_time / 1e3,
        }
        print(
            json.dumps({"cores": psutil.cpu_count(), "totals": totals, "processes": read_processes()}),
            flush=True,
        )
        time.sleep(1)


def rates(before: dict, after: dict, seconds: float) -> dict[str, float]:
    return {name: (value - before.get(name, 0)) / seconds for name, value in after.items() if name != "role"}


def print_table(heading: list[str], rows: list[list[str]]) -> None:
    for cells in (heading, ["---"] * len(heading), *rows):
        print("|", " | ".join(cells), "|")
    print()


@main.command()
@click.argument("begin", type=float)
@click.argument("end", type=float)
@click.argument("files", nargs=-1, type=Path)
def table(begin: float, end: float, files: list[Path]) -> None:
    machines, roles = [], defaultdict(list)
    for file in files:
        samples = map(json.loads, file.read_text().split("\n")[:-1])
        first, *_, last = (each for each in samples if begin <= each["totals"]["time"] <= end)
        seconds = last["totals"]["time"] - first["totals"]["time"]
        rate = rates(first["totals"], last["totals"], seconds)
        rate["system"] += rate["irq"] + rate["softirq"]
        rate["user"] += rate["nice"]
        shares = [rate[name] / last["cores"] for name in ("user", "system", "steal", "iowait", "idle")]
        megabytes = [rate[name] / 1e6 for name in ("received", "sent", "written", "read")]
        machines.append((file.stem, [100 * share for share in (*shares, rate["disk_busy"])] + megabytes))
        for pid, process in last["processes"].items():
            used = rates(first["processes"].get(pid, {}), process, seconds)
            roles[process["role"]].append(used | {"machine": file.stem, "rss": process["rss"]})
    machines.append(
        ("mean", [statistics.mean(column) for column in zip(*(it for _, it in machines), strict=True)])
    )
    heading = (
        "machine, user %, kernel %, stolen %, disk wait %, idle %, disk busy %, in MB/s, out, written, read"
    )
    print_table(heading.split(", "), [[name, *(f"{it:.0f}" for it in figures)] for name, figures in machines])

    rows = []
    for role, processes in sorted(roles.items(), key=lambda item: -sum(it["cpu"] for it in item[1])):
        if (cores := sum(it["cpu"] for it in processes)) >= 0.05:
            top = max(processes, key=lambda it: it["loop"] + it["queued"])
            busy = sum(it["cpu"] >= 0.1 for it in processes)
            shares = [
                f"{100 * it:.0f}" for it in (top["loop"], top["queued"], 1 - top["loop"] - top["queued"])
            ]
            rss = max(it["rss"] for it in processes) / 1e6
            rows.append([role, f"{cores:.1f}", str(busy), top["machine"], *shares, f"{rss:.0f}"])
    heading = "role, cores, busy processes, busiest loop on, computing %, queued %, asleep %, most MB"
    print_table(heading.split(", "), rows)


if __name__ == "__main__":
    main()
