# An older value that is copied second stays a conflict

**Problem.** A store has a copy that shows `new`. It is then sent `old`, which the sender had replaced by `new`. Where the two meet, the merge conflicts, though it would not in the sender (N3 and N4).

**Why no copy can avoid that.** The first copy may hold no trace of `old`, since a receiver is sent nothing that the pin does not show. So its `new` is a plain first revision, and pins never change. By law 2, `old` then gives way only to a commit that has had it and says so.

- In N4 the two copies are merged with each other, and neither can be that commit: one never had `old`, and the other must show it.
- In N3 a third copy has both, and must merge into work on either. These were reasoned through, and only the first is built:

| the third copy | result |
| --- | --- |
| Prefers `new` | That is a new revision. It conflicts with work that has replaced the plain `new`. |
| Does not build on the older pin | It conflicts with every branch of that pin, worked on or not, and brings it no removal. |
| Detaches `old` | No conflict, but nobody detached it. A later attach of that value is refused, or suppressed in a merge. |
| Replaces `old` by a made-up value, and detaches that | History would show a value that nobody gave, and a boolean has no spare one. |

**Choice.** The conflict stays. It writes nothing, names the cell, and `prefer` settles it.

**Related limits.** A copied removal dates from its arrival, so it takes equal work from before then, and counts it (D4). To date it earlier would trust one store's clock in another. A sample that came and went between two pins leaves no trace (W6), since to name it would send an id that no pin shows.
