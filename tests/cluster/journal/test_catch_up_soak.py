"""Seeded faults at each step by which a member catches up, under writes.

HEDGEROW_SOAK_ROUNDS makes it longer, and HEDGEROW_SOAK_SEED picks other faults.
"""

import asyncio
import os
import random
import signal
import time

from refs_rig import eventually, with_rig

ROUNDS = int(os.environ.get("HEDGEROW_SOAK_ROUNDS", "2"))
SEED = int(os.environ.get("HEDGEROW_SOAK_SEED", "0"))

STEPS = ["load", "begin_checkpoint", "finish_checkpoint", "replace_all", "write", "mark_joined"]
STEPS_OF_A_RESTART = ["load", "write", "mark_joined"]
"""Those that a member makes even if it has kept its journal."""

TRAPS = """
import contextlib, pathlib, sys, time

def trap(step):
    sprung = pathlib.Path(sys.orig_argv[-3]).with_name("sprung")
    with contextlib.suppress(FileNotFoundError):
        sprung.with_name(f"trap-{sys.orig_argv[-2]}-{step}").rename(sprung)
        while sprung.exists():
            time.sleep(0.001)

def after(owner, step):
    original = getattr(owner, step)
    setattr(owner, step, lambda *args, **named: (original(*args, **named), trap(step))[0])

if sys.orig_argv[-1] == "template":
    from hedgerow.cluster.node.folder import Folder
    from hedgerow.cluster.journal.consensus.files import Files

    for step in "load", "begin_checkpoint", "finish_checkpoint", "replace_all", "write":
        after(Files, step)
    after(Folder, "mark_joined")
"""


def start(rig, names):
    """Python runs a `sitecustomize` on its path before all else, so the traps reach the journal's process."""
    (rig.folder / "sitecustomize.py").write_text(TRAPS)
    rig.start(names, env={**os.environ, "PYTHONPATH": str(rig.folder)})


class Trap:
    """Blocks a member once it has made a step, until it is removed."""

    def __init__(self, rig, name, step):
        self._set, self._sprung = rig.folder / f"trap-{name}-{step}", rig.folder / "sprung"
        self._set.touch()

    async def has_sprung(self):
        return self._sprung.exists()

    def remove(self):
        self._set.unlink(missing_ok=True)
        self._sprung.unlink(missing_ok=True)


async def stop_while_catching_up(rig, choose, step, keeps_journal):
    """Restart a node, and kill some or all nodes at this step. Returns it, and those killed."""
    newcomer = choose.choice(rig.names)
    others = [name for name in rig.names if name != newcomer]
    rig.kill(newcomer)
    if not keeps_journal:
        rig.spoil(newcomer, choose.choice(["empty", "pages"]))
    trap = Trap(rig, newcomer, step)
    start(rig, newcomer)
    await eventually(trap.has_sprung)
    if choose.random() < 0.3:
        await rig.save_live_disk(choose.choice(others))
    # A member that is paused misses the next batch, which may then stay uncommitted.
    paused = choose.sample(rig.names, choose.randint(0, len(rig.names) // 2 + 1))
    for name in paused:
        os.kill(rig.pid(name, "journal"), signal.SIGSTOP)
    victims = choose.choice([rig.names, choose.sample(others, choose.randint(1, len(others)))])
    victims = sorted({*victims, *paused})
    trap.remove()
    await asyncio.sleep(choose.choice([0, 0.01, 0.05, 0.3]) * choose.random())
    rig.kill(victims)
    return newcomer, victims


async def interrupt_the_recovery(rig, choose, step, stopped):
    trap = Trap(rig, choose.choice(stopped), step)
    victims = choose.sample(rig.names, choose.randint(1, len(rig.names)))
    delay_s = choose.choice([0, 1]) * choose.random()
    start(rig, stopped)

    async def has_sprung_or_never_will():
        statuses = [] if await trap.has_sprung() else [await rig.status(name) for name in rig.names]
        return all(status and status.is_voter for status in statuses)

    await eventually(has_sprung_or_never_will)
    sprung = await trap.has_sprung()
    trap.remove()
    await asyncio.sleep(delay_s)
    rig.kill(victims)
    return victims, sprung


async def soak(rig, seed, keeps_journal):
    """If the newcomer keeps its journal, the disks of any minority of the stopped nodes go bad."""

    async def keep_writing(refs):
        while True:
            await rig.write(refs=refs)
            await asyncio.sleep(0.005)

    start(rig, rig.names)
    await rig.serve()
    for name in rig.names:
        await rig.save_live_disk(name)
    writers = [asyncio.create_task(keep_writing(rig.connect(name))) for name in rig.names]
    for number in range(ROUNDS):
        choose = random.Random(f"{seed}/{number}")
        await rig.save_live_disk(choose.choice(rig.names))
        step = choose.choice(STEPS_OF_A_RESTART if keeps_journal else STEPS)
        later = choose.choice(STEPS) if choose.random() < 0.35 else None
        newcomer, stopped = await stop_while_catching_up(rig, choose, step, keeps_journal)
        if keeps_journal:
            bad = choose.sample(stopped, min(len(rig.names) // 2, len(stopped)))
        else:  # Until it has caught up, the newcomer's folder is one of the bad ones.
            spare = [name for name in stopped if name != newcomer]
            bad = choose.sample(spare, min(len(rig.names) // 2 - 1, len(spare)))
            bad += [newcomer] * (newcomer in stopped)
        disks = {name: choose.choice(["empty", "old", "unreadable", "log", "pages"]) for name in bad}
        print(f"round {number}: {step=} {stopped=} {disks=} {later=}", end=" ", flush=True)
        for name, disk in disks.items():
            rig.spoil(name, disk)
        sprung = False
        if later:
            stopped, sprung = await interrupt_the_recovery(rig, choose, later, stopped)
        start(rig, stopped)
        began = time.monotonic()
        await rig.write(len(writers) + 1)  # Each writer may have had an answer on its way.
        gap_s = time.monotonic() - began
        await rig.serve()
        await rig.write(5)
        await rig.serve()
        await rig.check()
        print(f"{sprung=} {gap_s=:.1f} writes={len(rig.acknowledged)}", flush=True)
    for writer in writers:
        assert not writer.done()
        writer.cancel()


@with_rig("abc")
async def test_three_members_lose_nothing(rig):
    await soak(rig, SEED, keeps_journal=False)


@with_rig("abcde")
async def test_five_members_lose_nothing(rig):
    await soak(rig, SEED, keeps_journal=False)


@with_rig("abc")
async def test_three_members_lose_nothing_whichever_disk_goes_bad(rig):
    await soak(rig, SEED, keeps_journal=True)


@with_rig("abcde")
async def test_five_members_lose_nothing_whichever_disks_go_bad(rig):
    await soak(rig, SEED, keeps_journal=True)
