"""Runs the scenarios in several processes, kills some, and has their successors resubmit what was in flight."""

import itertools
import multiprocessing
import random
import time
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any

from audit.recorder import Recorder
from faults import clips, record, scattered, scenarios
from faults.client import Client, Target
from faults.record import Request
from faults.scenarios import Actor, Contender, Plan

CYCLE_PERIOD_S = 1.0
CONTENDERS = 4  # in each process
SCATTERED_WRITERS = 4  # in each process; each attaches a tenth as often as the cycles merge
ACTORS_PER_PROCESS = 1000
KILL_EVERY_S = (4, 12)


def _serve(target: Target, plan: Plan, folder: Path, number: int, predecessor: int | None) -> None:
    """Processes 0 to `plan.processes - 1` carry the steady load. The later ones contend, and get killed."""
    client = Client(target, Recorder(folder / f"worker{number}.calls"))
    actors = (Actor(plan, client, number * ACTORS_PER_PROCESS + i) for i in itertools.count())
    with ThreadPoolExecutor(ACTORS_PER_PROCESS) as pool:
        jobs: list[Future[Any]]
        if number < plan.processes:
            threads = max(1, round(plan.rate * CYCLE_PERIOD_S / plan.processes))
            period = threads * plan.processes / plan.rate
            jobs = [pool.submit(scenarios.cycle, next(actors), period) for _ in range(threads)]
        else:
            jobs = [pool.submit(Contender(next(actors)).run) for _ in range(CONTENDERS)]
            jobs.append(pool.submit(scenarios.enrich, next(actors)))
            jobs.append(pool.submit(scenarios.read_around, next(actors)))
            jobs += [
                pool.submit(scattered.keep_attaching, next(actors), 10 / plan.rate)
                for _ in range(SCATTERED_WRITERS)
            ]
            jobs.append(pool.submit(scattered.keep_reading, next(actors)))
            jobs.append(pool.submit(scenarios.refresh, next(actors)))
        if number == 0:
            jobs += [pool.submit(scenarios.watch, next(actors)) for _ in range(client.node_count)]
            jobs.append(pool.submit(scenarios.collect, next(actors)))
            jobs.append(pool.submit(clips.keep_reading, next(actors)))
        if number == 0 or number >= plan.processes:
            jobs.append(pool.submit(clips.keep_importing, next(actors)))
        for path in folder.glob(f"worker{predecessor}.calls"):
            # Some are left for the inquest, so that they lie unresolved through later faults and collections.
            jobs += [
                pool.submit(client.insist, lost) for lost in record.unanswered(record.load_files(path))[::2]
            ]
        for job in jobs:
            job.result()


def work(target: Target, plan: Plan, folder: Path) -> int:
    """Records the plan's load in an empty folder. Returns the number of workers killed."""
    folder.mkdir(parents=True, exist_ok=True)
    client = Client(target, Recorder(folder / "setup.calls"))
    client.insist(Request("create", plan.bulk_trunk, op_id=f"{plan.run}/trunk"))
    client.insist(Request("create", plan.scattered_trunk, op_id=f"{plan.run}/scattered"))
    context = multiprocessing.get_context("spawn")
    workers: list[BaseProcess] = []

    def start(predecessor: int | None = None) -> int:
        arguments = (target, plan, folder, len(workers), predecessor)
        workers.append(context.Process(target=_serve, args=arguments, daemon=True))
        workers[-1].start()
        return len(workers) - 1

    rng, killed = random.Random(plan.seed), set[int]()
    try:
        for _ in range(plan.processes):
            start()
        contenders = [start(), start()]
        while (pause := rng.uniform(*KILL_EVERY_S)) < plan.seconds - plan.elapsed - 2:
            time.sleep(pause)
            if len(killed) < 2:
                pin = f"{plan.run}/bulk/pin{len(killed)}"
                client.insist(Request("pin", pin, plan.bulk_trunk, op_id=pin))
                client.once(Request("read", pin))
            victim = contenders.pop(0)
            workers[victim].kill()
            workers[victim].join()
            killed.add(victim)
            contenders.append(start(victim))
        for worker in workers:
            worker.join()
    finally:
        for worker in workers:
            worker.kill()
    if failed := [n for n, worker in enumerate(workers) if worker.exitcode and n not in killed]:
        raise TimeoutError(f"workers {failed} gave up")
    return len(killed)
