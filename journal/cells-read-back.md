# Cells are read back before they are written

**Problem.** pyarrow infers one type for a list of Python objects, and changes the cells that do not fit. `[np.float16(0.75), 0]` became `[0, 0]`. NaT among dates became
the year 1, a datetime after a date lost its time, and nanoseconds and zones went. Earlier fixes had each named one case.

| option | result |
| --- | --- |
| List the bad mixes | Not built. The list is pyarrow's, and changes with it. |
| Infer types ourselves | Not built. Any difference from pyarrow changes the fingerprints of old op ids. |
| Convert, and then check each level against the cells | Built first. The seeded test then crashed its process: pyarrow segfaults on a `datetime64` before another NumPy scalar. |
| Survey the classes first, and compare cell by cell unless each level has one plain class (chosen) | 135,000 random columns gave no wrong cell and no crash. |

Milliseconds of CPU to make the table, the best of three on a busy machine:

| column | 0.6.0 | survey in Python | with `_classes.c` |
| --- | --- | --- | --- |
| 200,000 ids | 4.4 | 12.5 | 6.3 |
| 200,000 floats | 2.9 | 4.7 | 3.5 |
| 10,000 lists of 512 floats | 55 | 168 | 97 |
| 200,000 arrays of 16 | 19 | 70 | 34 |
| 200,000 dicts of two fields | 44 | 119 | 81 |

A whole import of the flat lists takes 50 to 110 ms either way. The last column also has cheaper Python for arrays and dicts. Lists of `Decimal` or `pd.Timestamp` are compared, at 3 and 6 µs a cell.

Three changes are kept, since programs rest on them: a set becomes a sorted list, a field that a dict lacks is null, and a cell of NaN in pandas data is null.
At first so was a NaN inside a cell. That [changed pitch tracks](bugs/cells_that_were_trusted_still_changed.md), so such a column is now converted again without pandas' rule.
Times with different offsets are refused, though their instants would survive, since the local time would not.

## Series

130 lines guessed from an index whether a Series had been regrouped. Each fix refused good frames or let a rolling result through, and four cases stayed open, since
they look just like a column of the ids' frame. One rule replaces them: the ids as the index, or the ids' own index. Some forms that were paired rightly by position now need `.to_numpy()`.

## The batches of `enrich`

The store cuts the batches, so a batch of zeros was int64 beside a key of floats. The worker converts int64 to the key's floats once the store has refused the batch, which also covers a type that
another worker gives the key meanwhile. Integers that land first cannot become floats, so that clash names `types=`.
