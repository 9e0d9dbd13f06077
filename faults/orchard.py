"""A trunk with thousands of small attaches, each to rows all over it, so that its scans are served from bundles.

Bundles also hold values that were superseded, or never merged, which a scan must not show.
"""

from faults.record import Block, Request
from faults.scenarios import Actor, Plan

BLOCK_ROWS = 50
PLOT_BLOCKS = 1400  # One import is then two segments, and one of them is too large for a node's log.
PLOT_SECONDS = 60
PIN_SECONDS = 20
PRODUCERS = (("s", ("a",)), ("s", ("b",)), ("s", ("a", "b")), ("t", ("a",)))


def _block(number: int) -> Block:
    return Block(number * BLOCK_ROWS, BLOCK_ROWS)


def plot(plan: Plan, number: int) -> Request:
    """An import that anyone may send, since it has one op id."""
    blocks = tuple((_block(number * PLOT_BLOCKS + i), 1) for i in range(PLOT_BLOCKS))
    return Request("import", plan.orchard, op_id=f"{plan.run}/plot{number}", blocks=blocks, mingled=True)


def scatter(actor: Actor, ref: str, plots: int) -> Request:
    rng = actor.rng
    numbers = rng.sample(range(plots * PLOT_BLOCKS), rng.randint(1, 4))
    producer, keys = rng.choice(PRODUCERS)
    blocks = tuple((_block(number), rng.randrange(4)) for number in numbers)
    return actor.request("attach", ref, blocks=blocks, producer=producer, keys=keys, force=True)


def graft(actor: Actor, plots: int) -> None:
    """Attaches on the trunk, or on a branch that is then merged or thrown away."""
    rng, send, trunk = actor.rng, actor.client.insist, actor.plan.orchard
    luck = rng.random()
    if luck < 0.7:
        actor.client.unreliably(scatter(actor, trunk, plots), rng)
        return
    branch, merged = f"{trunk}-{actor.unique()}", luck < 0.9
    send(actor.request("create", branch, trunk))
    send(scatter(actor, branch, plots))
    if merged:
        send(actor.request("merge", trunk, branch, prefer=rng.choice(("into", "source"))))
    send(actor.request("delete", branch, force=not merged))


def tend(actor: Actor, period: float) -> None:
    plan, send = actor.plan, actor.client.insist
    plots = send(Request("head", plan.orchard)).rows // (PLOT_BLOCKS * BLOCK_ROWS)
    while plan.running:
        due = plan.elapsed + period
        if plots <= plan.elapsed // PLOT_SECONDS:
            send(plot(plan, plots))
            plots += 1
        graft(actor, plots)
        actor.rest(due - plan.elapsed)


def survey(actor: Actor) -> None:
    """Reads the trunk and its pins. A scan with every node's address must outlive the node that it began on."""
    plan, rng, client = actor.plan, actor.rng, actor.client
    while plan.running:
        pin = f"{plan.orchard}-pin{rng.randint(0, int(plan.elapsed // PIN_SECONDS))}"
        client.insist(Request("pin", pin, plan.orchard, op_id=pin))
        for ref in (plan.orchard, pin):
            node = rng.choice((None, rng.randrange(client.node_count)))
            client.once(Request("study" if rng.random() < 0.2 else "read", ref), node)
            actor.rest(0.5)
