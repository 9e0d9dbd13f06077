"""The later subsets that a subset's branch has merged, of a branch that one of its own was made from.

Only a walk of all its history would find them, so a note in `Version.reverts` names the newest source on each line.
"""

from hedgerow.engine.graph.version import Version
from hedgerow.engine.writing import forgotten
from hedgerow.engine.writing.draft import Draft
from hedgerow.format.pack import Pointer

_NEWER = "/newer "


async def note_merge(draft: Draft, source: Version) -> None:
    """Along a line the depth only rises, so the later of two notes is the greater."""
    if not (wholes := await forgotten.wholes(draft)):
        return
    ours = await _notes(draft, list(wholes))
    theirs = await _notes(draft, await forgotten.sources(draft.engine, draft.source_id))
    for key, own in ours.items():
        newest = max(theirs.get(key, ""), source.reverts.get(key, ""))
        if newest > max(own, draft.target.reverts.get(key, "")):
            draft.reverts[key] = newest


async def wholes(draft: Draft) -> dict[Pointer, Version]:
    """The sources of the subsets that the branch comes from, and of the newest that it has merged."""
    found = await forgotten.wholes(draft)
    for key in await _notes(draft, list(found)):
        if commit_id := draft.target.reverts.get(key, "").partition(" ")[2]:
            found[commit_id] = await draft.engine.commits.version(commit_id)
    return found


async def _notes(draft: Draft, commit_ids: list[Pointer]) -> dict[str, str]:
    commits = {each: await draft.engine.commits.get(each) for each in commit_ids}
    return {_NEWER + commit.line: f"{commit.depth:020} {each}" for each, commit in commits.items()}
