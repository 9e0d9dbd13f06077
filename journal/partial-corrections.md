# Correcting some columns of a row, and results whose inputs change

## A replace

**Problem.** A replace took the whole row. So `id,text` with `--replace` took away the audio, and with it every key, and exited with status 0.

| option | result |
| --- | --- |
| The client reads the rows and sends them whole | Not built. It moves the audio twice, two racing corrections lose one, and a rerun under the same op id is another request. |
| Each column is a cell | Not built. Merges would mix two people's versions of a row. |
| The front completes the rows within the attempt (chosen) | The premises that a write already has cover the starting row. Twelve racing corrections of twelve columns all stay. |

**Which removed row is the start?** An id may have had several payloads. The highest address was the first guess, but a revert brings an older row back
to its old address. Recording the answer in the revision would leave released stores without it. So the front finds the commit that stored the removal, and looks in its parent; for a merge, in the parent that the removal came from.

At first rows were completed together, to keep the order given. A row then gained a null column that another row of the write had, and held its name and type after that other was removed.
Now each stretch of rows with the same columns is a segment. Past 64 stretches, rows are grouped by their columns instead, and lose the order given.
The payload is still stored again. `copy` needs a column to go, not to become null, so its request asks for whole rows.

The importer joins files with different columns into one table, padded with nulls, which would now clear. It writes each set of columns apart. Within one
JSON Lines file it cannot tell an absent field from a null.

## Enrichment

**Problem.** A result was checked only against its row's payload and its own key. One computed from a key that was replaced meanwhile was committed, and then counted as done.

A worker now names its input columns. The front compares them between the commit that was read and the head, by address first and then by content, so a change that was changed back costs no
recomputation. The segments of the input keys become premises, because replacing a value does not count as a removal. A deposited result carries its own columns, since workers of one run may differ in them.

The worker hands back only the samples whose inputs differ. Handing back all that were dropped would undo a `detach` that was meant to stop a wrong function's results.
It does so three times for a sample, or an input that never rests would keep the run going for ever.
