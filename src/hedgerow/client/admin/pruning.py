"""Deleting many merged branches in few requests."""

from collections.abc import Iterator, Sequence
from dataclasses import replace

from msgspec import structs

from hedgerow.api.outcomes import Failure, Outcome, RefInfo
from hedgerow.client.session import Session, signed
from hedgerow.errors import HedgerowError, NotFound, NotMerged, Unavailable
from hedgerow.service.messages import MAX_DELETES, DeleteBranch, DeleteBranches
from hedgerow.util.threads import Pool

_REQUESTS_AT_ONCE = 3


def delete_merged(session: Session, refs: Sequence[RefInfo]) -> Iterator[str]:
    """Yields the names that went. One that was written to, deleted or made again since it was listed is left.

    Any other refusal is raised at the end.
    """

    def send(start: int) -> list[Outcome]:
        batch = refs[start : start + MAX_DELETES]
        deletes = [DeleteBranch(it.name, False, it.head, it.updated, **signed(None)) for it in batch]
        doubted: set[str] = set()
        outcomes = replace(session, token=None, doubted=doubted).call(DeleteBranches(deletes))
        return list(map(settle, deletes, outcomes)) if doubted else outcomes

    def settle(delete: DeleteBranch, outcome: Outcome) -> Outcome:
        """A refusal under an op id that the caller gives is final, since that bars the unanswered try."""
        if isinstance(outcome, Failure):
            try:
                outcome = session.operate(structs.replace(delete, op_id=str(delete.op_id)))
            except Unavailable:
                raise
            except HedgerowError as error:
                return Failure.of(error)
        return outcome

    refusal = None
    with Pool(_REQUESTS_AT_ONCE, "hedgerow-prune") as pool:
        outcomes = (each for answer in pool.map(send, range(0, len(refs), MAX_DELETES)) for each in answer)
        try:
            for ref, outcome in zip(refs, outcomes, strict=True):
                if not isinstance(outcome, Failure):
                    yield ref.name
                elif not isinstance(error := outcome.exception(), NotMerged | NotFound):
                    refusal = refusal or error
        finally:
            pool.shutdown(wait=False, cancel_futures=True)
    if refusal:
        raise refusal
