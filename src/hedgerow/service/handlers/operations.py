"""Requests that change the store, each under an op id."""

import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api import limits
from hedgerow.api.access import Caller, Permit
from hedgerow.api.outcomes import Commit, Failure, Outcome
from hedgerow.engine.branching import naming
from hedgerow.engine.coordination.lease import Lease
from hedgerow.engine.core import Engine
from hedgerow.engine.merging import merges
from hedgerow.engine.operations import directory, operation, pooling
from hedgerow.engine.operations.intake import Intake, take_in
from hedgerow.engine.operations.operation import Attempt, Intent, Stale, perform
from hedgerow.engine.undoing import undo
from hedgerow.engine.writing import writes
from hedgerow.errors import InvalidInput, NotFound, OpIdReused, Unauthorized, Unavailable
from hedgerow.filters import steps
from hedgerow.format import facts, records, restrictions
from hedgerow.service import messages
from hedgerow.service.fingerprints import EXACT, call_of, fingerprint
from hedgerow.service.registry import handler
from hedgerow.service.wire import weigh
from hedgerow.util.tasks import map_limited, offload
from hedgerow.values import Data


def intent_of(
    permit: Permit,
    request: messages.Operation,
    data_digest: str = "",
    former_digest: str = "",
    recorded: tuple[str, ...] = (),
) -> Intent:
    """The intent of a request whose data has this digest. Earlier formats hashed the data to `former_digest`, and
    `recorded` are the facts for the lineage."""
    exact = fingerprint(request, data_digest)
    former = (exact, fingerprint(request, former_digest)) if former_digest else (exact,)
    return Intent(
        permit,
        request.op_id,
        exact + EXACT if data_digest else exact,
        request.author,
        request.message,
        former,
        request.is_failover,
        request.ticket,
        call=call_of(request) if data_digest or getattr(request, "where", None) else exact,
        facts=recorded,
    )


async def _filtered_intent(permit: Permit, request: messages.CreateRef | messages.RemoveWhere) -> Intent:
    """The intent of a request with a filter. Its lists of values are sorted for the hash, since a set has another order
    in each process."""
    ordered = replace(request, where=await offload(len(request.where), steps.in_order, request.where))
    return replace(intent_of(permit, request), request=fingerprint(ordered, ""))


@handler
async def create_ref(engine: Engine, permit: Permit, request: messages.CreateRef) -> Outcome:
    if request.where and (request.kind != "pin" or request.source is None):
        raise InvalidInput("only a pin of a source takes a filter")
    names = [request.name] if request.source is None else [request.name, request.source]
    return await perform(
        engine,
        await _filtered_intent(permit, request) if request.where else intent_of(permit, request),
        names,
        lambda attempt: naming.create(
            attempt,
            request.kind,
            request.name,
            request.source,
            request.exist_ok,
            request.where,
            request.where_text,
        ),
        is_fork=request.source not in (None, request.name) and not (request.where or request.exist_ok),
    )


@handler
async def branch_without(
    engine: Engine, permit: Permit, request: messages.BranchWithout, data: pa.Table
) -> Outcome:
    intake = await _take_in_ids(engine, data)
    return await perform(
        engine,
        intent_of(permit, request, intake.digest),
        [request.name, request.source],
        lambda attempt: naming.create(attempt, "branch", request.name, request.source, True, intake.claims),
    )


@handler
async def delete_branch(engine: Engine, permit: Permit, request: messages.DeleteBranch) -> Outcome:
    return await perform(
        engine,
        intent_of(permit, request),
        [request.name],
        lambda attempt: naming.delete(attempt, request.name, request.force, request.head, request.updated),
    )


@handler
async def delete_branches(engine: Engine, caller: Caller, request: messages.DeleteBranches) -> list[Outcome]:
    shared = pooling.pooled(engine)

    async def delete(one: messages.DeleteBranch) -> Outcome:
        try:
            return await delete_branch(shared, caller.admit(one), one)
        except (InvalidInput, OpIdReused, Unauthorized) as refusal:
            return Failure.of(refusal)

    return await map_limited(delete, request.deletes, pooling.AT_ONCE)


@handler
async def protect(engine: Engine, permit: Permit, request: messages.Protect) -> Outcome:
    return await perform(
        engine,
        intent_of(permit, request),
        [request.name],
        lambda attempt: naming.protect(attempt, request.name, request.is_protected),
    )


@handler
async def attach(engine: Engine, permit: Permit, request: messages.Attach, data: Data) -> Outcome:
    intake = await offload(await weigh(data), take_in, engine.store.secret, data, request.producer)

    async def write(attempt: Attempt) -> Outcome:
        if request.line not in ("", attempt.branch(request.branch)[0].line):
            raise NotFound(f"the branch {request.branch!r} was deleted during the run")
        return await writes.attach(
            attempt,
            request.branch,
            request.producer,
            intake,
            request.policy,
            request.read_at,
            request.inputs,
            request.tested,
            request.keeps_existing,
        )

    intent = intent_of(permit, request, intake.digest, intake.former_digest, _produced(request, intake))
    return await perform(engine, intent, [request.branch], write)


def _produced(request: messages.Attach, intake: Intake) -> tuple[str, ...]:
    """The facts that an attach adds to the lineage.

    Only `enrich` records its message there. Other jobs give each write its own, and the lineage would grow like the
    log.
    """
    keys = [name for name in intake.columns if name != "id"]
    if request.policy != "fill":
        return (facts.encode(facts.Production(request.producer, keys)),)
    inputs = sorted(set(request.inputs) - {"id", *request.tested})
    fact = facts.encode(facts.Production(request.producer, keys, inputs, request.function, request.message))
    return (fact,) if request.function else (fact, facts.GAP)


@handler
async def merge(engine: Engine, permit: Permit, request: messages.Merge) -> Outcome:
    return await perform(
        engine,
        intent_of(permit, request),
        [request.source, request.into],
        merges.Merge(request.source, request.into, request.policy).attempt,
    )


@handler
async def remove(engine: Engine, permit: Permit, request: messages.Remove, data: pa.Table) -> Outcome:
    intake = await _take_in_ids(engine, data)
    return await perform(
        engine,
        intent_of(permit, request, intake.digest),
        [request.branch],
        lambda attempt: undo.remove(attempt, request.branch, intake, request.withdraws, request.is_copied),
    )


@handler
async def remove_where(engine: Engine, permit: Permit, request: messages.RemoveWhere) -> Outcome:
    return await perform(
        engine,
        await _filtered_intent(permit, request),
        [request.branch],
        lambda attempt: undo.remove_where(attempt, request.branch, request.where),
    )


@handler
async def detach(engine: Engine, permit: Permit, request: messages.Detach, data: pa.Table) -> Outcome:
    limits.check_plain_name("the producer", request.producer)
    intake = await _take_in_ids(engine, data)
    ids = None if request.from_all else intake
    return await perform(
        engine,
        intent_of(permit, request, intake.digest),
        [request.branch],
        lambda attempt: undo.detach(
            attempt, request.branch, request.producer, request.keys, ids, request.payloads, request.is_copied
        ),
    )


@handler
async def revert(engine: Engine, permit: Permit, request: messages.Revert) -> Outcome:
    return await perform(
        engine,
        intent_of(permit, request),
        [request.commit, request.branch],
        lambda attempt: undo.revert(attempt, request.commit, request.branch),
    )


async def _take_in_ids(engine: Engine, data: pa.Table) -> Intake:
    if data.column_names != ["id"]:
        raise InvalidInput(f"the data must have only the column 'id', not {data.column_names!r:.200}")
    return await offload(await weigh(data), take_in, engine.store.secret, data, None)


@handler
async def try_merge(engine: Engine, permit: Permit, request: messages.TryMerge) -> Commit:
    names = [request.source, request.into]
    for name in names:
        limits.check_ref_name(name)
    fence, entries, _, _ = await directory.read(engine, names)
    attempt = Attempt(engine, Intent(permit, "", b""), fence, entries, 0)
    try:
        async with Lease(engine.refs) as lease:
            lease.hold(fence.epoch)
            source_id, counts = await merges.Merge(request.source, request.into, request.policy).trial(
                attempt
            )
    except Stale:
        raise Unavailable("a collection interrupted the trial") from None
    parents = attempt.branch(request.into)[0].head, source_id
    return Commit(
        "",
        parents,
        "",
        counts.added,
        counts.unchanged,
        await engine.now(),
        "",
        "",
        counts.removed,
        counts.suppressed,
        request.source,
    )


@handler
async def bar_tries(engine: Engine, request: messages.BarTries) -> int | None:
    return await operation.bar(engine, request.op_id, request.ref, request.call)


@handler
async def get_result(engine: Engine, caller: Caller, request: messages.GetResult) -> Outcome | None:
    limits.check_name("the op id", request.op_id)
    if (stored := (await engine.read_settled([records.OP + request.op_id]))[0]) is None:
        return None
    record = records.decode(stored, type=records.OpRecord)
    caller.require_readable(restrictions.of_request(record.request))
    return record.outcome
