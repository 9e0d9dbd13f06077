# A copy sent the names of withdrawn payloads (undone)

**Problem.** A removal names its row's content, and a row's keys hang on its payload's name. So a copy repeats the row before its removal, and [sends audio that was withdrawn](bugs/later_pin_sends_withdrawn_audio.md).

**Options.** Keeping back the past of such samples [lost removals](bugs/refusals_of_copies_stopped_ordinary_work.md). Other bytes in the audio's place would give the removal another name.

**Tried.** All names come from a payload's key, so a request stored a row with a key and no place. A payload went only if the pin or the receiver had it for that id.
`Draft.hold` kept such rows off all branches but those under `copy/`. That stopped the leaks of audio.

**Why it was undone.** The steps of a copy are commits in the trunk's history, and anyone can fork or pin them. There, [an import was acknowledged without its audio](bugs/import_is_acknowledged_without_its_audio.md).
And [a bulk merge brought such a row to a protected trunk](bugs/bulk_merge_gives_a_trunk_rows_without_audio.md). A copy also [left pins that could not be read](bugs/copy_leaves_a_pin_without_audio.md). A loss is worse than the leak.

**What another try needs.** This was read from the code, and not built. A count of such rows in the manifest would give one cheap check for refs and landings. But three things remain:

- A fork or pin of a commit from `history` must then be refused, or silently lack a row of that commit.
- A copy repeats a subset as a pin. If a sample is withdrawn on a branch of that subset, the pin must have its row, or the removal cannot be repeated.
- Rows are compared by name, so an import or a merge must put the real row in the place of an equal one. A rerun may meet that, if the receiver got the audio in between.

**What stays.** Nothing in the code or the format, since no release wrote such a row.
No release wrote one. If a branch of such a store shows the row, `remove` it before you import its audio with `replace=True`.
