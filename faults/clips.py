"""Trunks of audio, whose payloads lie in parts of their own, and are large enough to be cut into fragments.

A recording is often imported again, so that stored audio is reused while the collector may be taking it.
"""

from faults.client import Client
from faults.record import Block, Request
from faults.samples import CLIPS
from faults.scenarios import Actor, Plan

TRUNK_SECONDS = 30
PERIOD_S = 2.0
RECORDINGS = 400
CLIPS_IN_A_RECORDING = (1, 1, 2, 3, 5, 8, 13, 80)  # The last fills a part, and begins another.


def _trunks(plan: Plan) -> list[str]:
    begun = int(min(plan.elapsed, plan.seconds) // TRUNK_SECONDS) + 1
    return [f"{plan.run}/{CLIPS}{number}/main" for number in range(begun)]


def keep_importing(actor: Actor) -> None:
    plan, rng, send = actor.plan, actor.rng, actor.client.insist
    thrown_away: list[int] = []
    while plan.running:
        trunk, luck = _trunks(plan)[-1], rng.random()
        number = rng.choice(thrown_away) if thrown_away and luck < 0.2 else rng.randrange(RECORDINGS)
        block = Block(100 * number, CLIPS_IN_A_RECORDING[number % len(CLIPS_IN_A_RECORDING)])
        send(Request("create", trunk, op_id=trunk))
        send(actor.request("create", branch := f"{trunk}-{actor.unique()}", trunk))
        actor.client.unreliably(actor.request("import", branch, blocks=((block, 1),)), rng)
        if is_merged := luck < 0.75:
            send(actor.request("merge", trunk, branch))
        else:
            thrown_away.append(number)
        send(actor.request("delete", branch, force=not is_merged))
        actor.rest(rng.uniform(0, 2 * PERIOD_S))


def keep_reading(actor: Actor) -> None:
    plan, rng, client = actor.plan, actor.rng, actor.client
    while plan.running:
        actor.rest(2 * PERIOD_S)
        trunk = rng.choice(_trunks(plan))
        client.insist(Request("create", trunk, op_id=trunk))
        client.insist(Request("pin", pin := f"{trunk}-pin", trunk, op_id=pin))
        node = rng.choice((None, rng.randrange(client.node_count)))
        client.once(Request("study" if rng.random() < 0.1 else "read", rng.choice((trunk, pin))), node)


def read_back(plan: Plan, client: Client) -> None:
    for trunk in _trunks(plan):
        client.insist(Request("create", trunk, op_id=trunk))  # The load may have ended as its time began.
        client.once(Request("read", trunk))
