"""Seeded faults at each step of a rejoin, under writes.

HEDGEROW_SOAK_ROUNDS makes it longer, and HEDGEROW_SOAK_SEED picks other faults.
"""

import asyncio
import os
import random
import signal
import time
from contextlib import suppress

from refs_rig import eventually, with_rig

ROUNDS = int(os.environ.get("HEDGEROW_SOAK_ROUNDS", "2"))
SEED = int(os.environ.get("HEDGEROW_SOAK_SEED", "0"))

STEPS = ["Remove", "Remove-done", "Add", "Add-done", "discarded", "blanked", "Promote", "Promote", "promoted"]
ORDERS = ["confirm", "discarded", "blank", "try", "release", "open"]
PATHS = {"blank": "takes a new copy", "learner": "starts as a learner", "promotion": "starts as promoted"}

TRAPS = """
import contextlib, logging, pathlib, sys, time
from hedgerow.cluster.supervisor.folder import Folder
from hedgerow.cluster.supervisor.member import Member
from hedgerow.cluster.supervisor.rejoin import Rejoin

def trap(step):
    sprung = pathlib.Path(sys.argv[1]).with_name("sprung")
    with contextlib.suppress(FileNotFoundError):
        sprung.with_name("trap-" + step).rename(sprung)
        while sprung.exists():
            time.sleep(0.001)

def after(owner, method, step):
    original = getattr(owner, method)
    setattr(owner, method, lambda *args: (original(*args), trap(step))[0])

async def call(self, request, repeatable=False, call=Rejoin._call):
    step = type(request).__name__.removeprefix("Member").removesuffix("Request")
    trap(step)
    reply = await call(self, request, repeatable)
    trap("promoted" if step == "Promote" else step + "-done")
    return reply

async def obey(self, order, obey=Member.obey):
    await obey(self, order)
    if order.action == "try" and self._held and (self._held.learner or self._held.promotion):
        logging.warning("it starts as " + ("a learner" if self._held.learner else "promoted"))
    trap(order.action)

after(Folder, "discard_etcd", "discarded")
after(Folder, "blank_etcd", "blanked")
Rejoin._call, Member.obey = call, obey
"""


class Trap:
    """Blocks the first supervisor that reaches a step, until it is removed."""

    def __init__(self, rig, step):
        self._set, self._sprung = rig.folder / f"trap-{step}", rig.folder / "sprung"
        self._set.touch()

    async def has_sprung(self):
        return self._sprung.exists()

    def remove(self):
        self._set.unlink(missing_ok=True)
        self._sprung.unlink(missing_ok=True)


def count_paths(rig):
    logs = "".join((rig.folder / f"{name}.log").read_text() for name in rig.names)
    return {path: logs.count(words) for path, words in PATHS.items()}


async def stop_in_a_rejoin(rig, choose, step):
    """Restart a node, and kill some or all nodes at this step of its rejoin. Returns those that are killed."""
    rejoining = choose.choice(rig.names)
    others = [name for name in rig.names if name != rejoining]
    rig.kill(rejoining)
    trap = Trap(rig, step)
    rig.start(rejoining, TRAPS)
    await eventually(trap.has_sprung)
    if choose.random() < 0.3:
        await rig.save_live_disk(choose.choice(others))
    # A member that is paused misses the next change, which may then stay uncommitted.
    paused = choose.sample(rig.names, choose.randint(0, len(rig.names) // 2 + 1))
    for name in paused:
        with suppress(ValueError, ProcessLookupError):  # It may have no etcd just now.
            os.kill(rig.etcd_pid(name), signal.SIGSTOP)
    victims = choose.choice([rig.names, choose.sample(others, choose.randint(1, len(others)))])
    victims = sorted({*victims, *paused})
    trap.remove()
    await asyncio.sleep(choose.choice([0, 0.01, 0.05, 0.3]) * choose.random())
    rig.kill(victims)
    return victims


async def interrupt_the_recovery(rig, choose, order, stopped):
    trap, victims = Trap(rig, order), choose.sample(rig.names, choose.randint(1, len(rig.names)))
    delay_s = choose.choice([0, 1]) * choose.random()
    rig.start(stopped, TRAPS)

    async def has_sprung_or_never_will():
        statuses = [] if await trap.has_sprung() else [await rig.status(name) for name in rig.names]
        return all(status and status.refs == "serving" and status.has_leader for status in statuses)

    await eventually(has_sprung_or_never_will)
    sprung = await trap.has_sprung()
    trap.remove()
    await asyncio.sleep(delay_s)
    rig.kill(victims)
    return victims, sprung


async def soak(rig, seed):
    async def keep_writing(refs):
        while True:
            await rig.write(refs=refs)
            await asyncio.sleep(0.005)

    rig.start(rig.names, TRAPS)
    await rig.serve()
    for name in rig.names:
        await rig.save_live_disk(name)
    writers = [asyncio.create_task(keep_writing(rig.connect(name))) for name in rig.names]
    for number in range(ROUNDS):
        choose, before = random.Random(f"{seed}/{number}"), count_paths(rig)
        await rig.save_live_disk(choose.choice(rig.names))
        step, order = choose.choice(STEPS), choose.choice(ORDERS) if choose.random() < 0.35 else None
        stopped = await stop_in_a_rejoin(rig, choose, step)
        bad = choose.sample(stopped, min(len(rig.names) // 2, len(stopped)))
        disks = {name: choose.choice(["empty", "old", "unreadable", "log", "pages"]) for name in bad}
        print(f"round {number}: {step=} {stopped=} {disks=} {order=}", end=" ", flush=True)
        for name, disk in disks.items():
            rig.spoil(name, disk)
        sprung = False
        if order:
            stopped, sprung = await interrupt_the_recovery(rig, choose, order, stopped)
        rig.start(stopped, TRAPS)
        began = time.monotonic()
        await rig.write(len(writers) + 1)  # Each writer may have had an answer on its way.
        gap_s = time.monotonic() - began
        await rig.serve()
        await rig.write(5)
        await rig.serve()
        await rig.check()
        paths = [path for path, count in count_paths(rig).items() if count > before[path]]
        print(f"{sprung=} {paths=} {gap_s=:.1f} writes={len(rig.acknowledged)}", flush=True)
    for writer in writers:
        assert not writer.done()
        writer.cancel()


@with_rig("abc")
async def test_three_members_lose_nothing(rig):
    await soak(rig, SEED)


@with_rig("abcde")
async def test_five_members_lose_nothing(rig):
    await soak(rig, SEED)
