"""Which detaches a commit has in its history, on whichever branches they were made.

For each line, a note in `Version.reverts` names the last, and that commit leads to the earlier ones. So a merge that
brings a detach makes plans in flight start again, as the detach itself does, though it may change no cell.
"""

from collections.abc import AsyncIterator

from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history.descent import commit_of
from hedgerow.format.detaches import Detached
from hedgerow.format.pack import Pointer

_DETACHED = "/detached "


def note_detach(draft: Draft, detached: Detached) -> None:
    """Along a line the count of removals only rises, so the later of two notes is the greater."""
    line, op_id = draft.attempt.branch(draft.branch)[0].line, draft.attempt.intent.op_id
    draft.detached = detached
    draft.reverts[_DETACHED + line] = f"{draft.target.manifest.removals + 1:020} {op_id}"


def note_merge(draft: Draft, source: Version) -> None:
    draft.reverts |= {key: note for key, note, _ in _later(source, draft.target)}


async def since(draft: Draft, earlier: Version) -> AsyncIterator[tuple[Pointer, Detached]]:
    """Those of the draft's target that another version has not had."""
    for _, note, known in _later(draft.target, earlier):
        at: Pointer | None = await commit_of(draft.attempt, note.partition(" ")[2])
        removals = int(known.partition(" ")[0] or 0)
        while at and (commit := await draft.engine.commits.get(at)).manifest.removals > removals:
            assert commit.detached
            yield at, commit.detached
            at = commit.last_detach


def _later(version: Version, other: Version) -> list[tuple[str, str, str]]:
    """The keys whose notes are later than the other version's, with both notes."""
    known, notes = other.reverts, version.reverts_beyond(other).items()
    found = [(key, note, known.get(key, "")) for key, note in notes if key.startswith(_DETACHED)]
    return [each for each in found if each[1] > each[2]]
