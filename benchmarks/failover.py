"""How long the refs take no write when their leader fails, and what an idle node costs.

    python benchmarks/failover.py [--nodes 3] [--trials 10]

It uses the tests' rig: supervisors and journals, with no other workers.
"""

import asyncio
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from string import ascii_lowercase

import click
import psutil

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/cluster"))
from refs_rig import Rig, group_members

IDLE_S = 20


async def idle_cores(rig: Rig) -> Counter[str]:
    """For each kind of process, the mean over the nodes."""

    def seconds() -> Counter[str]:
        used: Counter[str] = Counter()
        for name, supervisor in rig.processes.items():
            roles = {rig.pid(name, "journal"): "journal"}
            for pid in group_members(supervisor.pid):
                used[roles.get(pid, "supervisor")] += sum(psutil.Process(pid).cpu_times()[:2])
        return used

    before = seconds()
    await asyncio.sleep(IDLE_S)
    return Counter({role: used / IDLE_S / len(rig.names) for role, used in (seconds() - before).items()})


async def trial(rig: Rig, fault: int) -> tuple[float, float]:
    """Seconds from the fault to a write, and then from a restart until all serve."""
    victim = await rig.leader()
    survivor = rig.names.replace(victim, "")[0]
    refs = rig.connect(survivor)
    await rig.write(refs=refs)
    await asyncio.sleep(1)
    rig.signal(victim, fault)
    began = time.monotonic()
    await rig.write(refs=refs)
    written_s = time.monotonic() - began
    rig.kill(victim)
    began = time.monotonic()
    await rig.serve()
    return written_s, time.monotonic() - began


async def cold_start(rig: Rig) -> float:
    """Seconds from starting all the nodes to a write."""
    rig.kill(rig.names)
    began = time.monotonic()
    rig.start(rig.names)
    await rig.write()
    return time.monotonic() - began


def show(what: str, seconds: Sequence[float]) -> None:
    print(
        f"{what:16} least {min(seconds):.2f}, median {statistics.median(seconds):.2f}, most {max(seconds):.2f} s"
    )


async def measure(folder: Path, nodes: int, trials: int) -> None:
    async with Rig(folder, ascii_lowercase[:nodes]) as rig:
        await rig.serve()
        await asyncio.sleep(3)
        print("idle, cores:", {role: round(cores, 4) for role, cores in (await idle_cores(rig)).items()})
        for fault in signal.SIGKILL, signal.SIGSTOP:
            results = [await trial(rig, fault) for _ in range(trials)]
            for what, seconds in zip(("write", "return"), zip(*results, strict=True), strict=True):
                show(f"{fault.name} {what}", seconds)
        show("cold start", [await cold_start(rig) for _ in range(trials)])
        await rig.check()


@click.command()
@click.option("--nodes", default=3)
@click.option("--trials", default=10)
def main(nodes: int, trials: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(measure(Path(folder), nodes, trials))


if __name__ == "__main__":
    main()
