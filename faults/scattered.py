"""A trunk with thousands of small attaches, each to rows all over it, so that its scans are served from bundles.

Bundles also hold values that were superseded, or never merged, which a scan must not show.
"""

from faults.record import Block, Request
from faults.scenarios import Actor, Plan

BLOCK_ROWS = 50
IMPORT_BLOCKS = 1400  # One import is then two segments, and one of them is too large for a node's log.
IMPORT_SECONDS = 60
PIN_SECONDS = 20
PRODUCERS = (("s", ("a",)), ("s", ("b",)), ("s", ("a", "b")), ("t", ("a",)))


def _block(number: int) -> Block:
    return Block(number * BLOCK_ROWS, BLOCK_ROWS)


def big_import(plan: Plan, number: int) -> Request:
    """An import that anyone may send, since it has one op id."""
    blocks = tuple((_block(number * IMPORT_BLOCKS + i), 1) for i in range(IMPORT_BLOCKS))
    return Request(
        "import", plan.scattered_trunk, op_id=f"{plan.run}/import{number}", blocks=blocks, mingled=True
    )


def scatter(actor: Actor, ref: str, imports: int) -> Request:
    rng = actor.rng
    numbers = rng.sample(range(imports * IMPORT_BLOCKS), rng.randint(1, 4))
    producer, keys = rng.choice(PRODUCERS)
    blocks = tuple((_block(number), rng.randrange(4)) for number in numbers)
    return actor.request("attach", ref, blocks=blocks, producer=producer, keys=keys, force=True)


def attach(actor: Actor, imports: int) -> None:
    """Attaches on the trunk, or on a branch that is then merged or thrown away."""
    rng, send, trunk = actor.rng, actor.client.insist, actor.plan.scattered_trunk
    luck = rng.random()
    if luck < 0.7:
        actor.client.unreliably(scatter(actor, trunk, imports), rng)
        return
    branch, merged = f"{trunk}-{actor.unique()}", luck < 0.9
    send(actor.request("create", branch, trunk))
    send(scatter(actor, branch, imports))
    if merged:
        send(actor.request("merge", trunk, branch, prefer=rng.choice(("into", "source"))))
    send(actor.request("delete", branch, force=not merged))


def keep_attaching(actor: Actor, period: float) -> None:
    plan, send = actor.plan, actor.client.insist
    imports = send(Request("head", plan.scattered_trunk)).rows // (IMPORT_BLOCKS * BLOCK_ROWS)
    while plan.running:
        due = plan.elapsed + period
        if imports <= plan.elapsed // IMPORT_SECONDS:
            send(big_import(plan, imports))
            imports += 1
        attach(actor, imports)
        actor.rest(due - plan.elapsed)


def keep_reading(actor: Actor) -> None:
    """Reads the trunk and its pins. A scan with every node's address must outlive the node that it began on."""
    plan, rng, client = actor.plan, actor.rng, actor.client
    while plan.running:
        pin = f"{plan.scattered_trunk}-pin{rng.randint(0, int(plan.elapsed // PIN_SECONDS))}"
        client.insist(Request("pin", pin, plan.scattered_trunk, op_id=pin))
        for ref in (plan.scattered_trunk, pin):
            node = rng.choice((None, rng.randrange(client.node_count)))
            client.once(Request("study" if rng.random() < 0.2 else "read", ref), node)
            actor.rest(0.5)
