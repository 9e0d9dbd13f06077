# A review is the merge, run in memory

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** A model that tried the store as a lab's data lead could not review a branch. `diff` showed others' newer work as removed, and a corrected row only as `~ id`. A dry run gave counts, and took the right to write, since it stores the segments that the merge would.

| option | why not, or why |
| --- | --- |
| Diff from a common ancestor | A merge has no base here. Removals, equal reruns and reverts would all be shown wrongly. |
| Record each ruling as the merge makes it | Most segments are taken unread, and keys come and go with rows in four places. A second account of those would drift. |
| Merge into a hidden fork, and diff | It writes, on behalf of a reader, and its segments make later writes contested. |
| **Run the merge on a scratch engine, and diff its result** | Chosen. The merge asks about it in two places: it absorbs no link, and waits for no notice. |

These were reasoned, and only the last was built.

The scratch engine hides all that the log has gained since it began, and numbers its own segments from there. So it must share no cache that goes by number.
A rehearsal is kept between a review's requests, but any front can make it again. Parts are planned four at a time, so the added segments may then have other numbers. Clients know them by their rank in an order of their contents, and a signature of that order refuses a review that would skip or repeat cells.

Values are fetched apart from the list of cells, by id. One Arrow stream cannot hold many types, and text cut to a length hides a fix at the end of a long transcript. A page can also ask for just the cells that it shows.

**Left.** What a merge stores anew must fit in 320 MiB, and nothing bounds how many rehearsals one front runs at once but its gate. A dry run still stores its segments, since it has no such limit.
