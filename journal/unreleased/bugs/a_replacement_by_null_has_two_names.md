# A replacement by null has two names

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Found by** a model that ran `tests/model/test_racing_histories.py` with more seeds. It needs no race, and 0.6.0 has it too.

**How it shows.** Two branches replace a value with null, and only one gives the column a type. One replaces that null in turn. By laws 4 and 7 that supersedes both nulls,
but the merge is a `Conflict`, which `prefer` can settle for the other side's null.

**Cause,** from reading the rules. A replacement's name is a hash of its content's name, which ends with as much of the type as is known. First writes are compared by prefix, which a hash does not allow.

It was wider than that. The names of first writes go into the hash too, so two equal replacements *of* a null parted as well. And four rules asked whether a side knows a put by its exact name.
Running 30,000 random histories of one cell twice, with every null typed and with half of them untyped, gave 633 that differed: in a refusal, a right that a merge needs, a count, or, after a `prefer`, the content.

| option | result |
| --- | --- |
| Store an untyped null in the branch's type | Not built. It would hold the column's type, change digests, and miss the first writes. |
| Leave every type out of the hash, and append it | Not built. It is exact, but parts every new replacement from its stored twin. |
| A loose name takes the type of the values that it supersedes, or that supersedes it (chosen) | A typed write keeps its old name. Only a null with no other value to ask gets its type appended. 491 histories still differed. |
| That, and `Cell.knows`, which compares names as contents are compared | None of 100,000 differs. |

A bare link is named as it is read, and stored cells refer to that name. So a new link has a bit that asks for the new naming, and old ones keep the old. `old_twins` pairs the two where both sides only replaced.

**What remains.** After a detach, an empty list has no value to take a type from, and its name does not show that it has loose twins. And `old_twins` does not see through a detach or a `prefer`.

**Tests.** `tests/rules/test_unknown_types.py`, and `tests/laws/test_null_replacements.py`, which expects what remains to fail.

**The fix is a regression for older stores.** A model that tested it had 0.6.0 make one twin and this release the other. Of 24 histories with nulls, 15 conflict where 0.6.0 merges. None gave a wrong result. It advised taking the change back, which has not been done.
