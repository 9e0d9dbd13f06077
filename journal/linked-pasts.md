# A value's past is a link

**Problem.** Each revision stored every name that it superseded, so 400 replaces of the same values stored 405 times their bytes.

| option | bytes for an 8-byte value | result |
| --- | --- | --- |
| The whole past in each cell (format 1) | 16 for each earlier revision | Quadratic. |
| A name and a link in each cell | 36 | Only reasoned: over the target of 32. |
| **A link, with the name taken from the segment's hash** | 16 | 2.1 times the values, measured. A replace reads no past and hashes nothing. |
| One past for a whole batch | about 8 | Only reasoned. It fails when a batch's cells have different pasts, which scattered replaces make the rule. |

A link makes the past slow to read, one step for each revision. Two things keep that rare.

- If the source has seen the segment where the target's revision lies, it knows that revision, so its own is the result.
  That covers every merge in which only one side changed the cell.
- The merge of a single write reuses that write's plan, and compares nothing.

So a past is walked only when both sides changed a cell, or when an equal value is attached over a replacement. A job that does
this hundreds of times to the same cells pays time that grows with its history, though no longer space.

A negative link means "this very revision". It lets keys move to a corrected row, and lets a patch fill its gaps, without minting
a name that could later conflict with the original.

Rows keep their whole past in a revision, since few are ever replaced twice.

# Commit ids vouch for content

A commit named segment numbers only, so a log that went back in time gave the same id other data.

| option | cost | result |
| --- | --- | --- |
| A full hash for each segment in the tree | 80 KB for each rewritten leaf | Only reasoned. |
| The name of the highest segment alone | nothing | It catches a log that went back, but not two entries that changed places. |
| **A seal in the commit that wrote the segment, and 23 bits in its state** | 19 bytes a segment | `check` verifies every seal along the parents. A read tests the bits, and misses one swap in 8 million. |

Segments that format 1 wrote have no seal, so a new commit on an old store vouches only for what was written since.
