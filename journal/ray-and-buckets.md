# A sink for Ray, and a hash for splits

## The sink

A sink made from `attach` ended at 508 rows of 3,050 when a worker died: the task ran again, computed other values, and met a `Conflict`. But a value that differs from one that the branch had before the job must still be one.

| option | why not, or why |
| --- | --- |
| An op id for each task | Other data under it is `OpIdReused`, and a task's blocks may be cut otherwise. |
| Always `keep_existing` | It hides a real conflict. |
| Try the block on a fork of the old head | Deleting that fork takes an administrator. |
| **A plain attach, and only after a conflict a second look** | The usual block takes the plain path. After a conflict, the cells that had a value before the call are attached alone, which raises their `Conflict` or changes nothing. Then the rest keep what exists. |

The first test on a cluster failed, since a pickle holds no token. That stays so, and Ray's workers need `HEDGEROW_TOKEN`. The reader and sink have not been timed beside Lance's.

## `bucket`

It is XXH64, which other tools have too, as a function in Python that Arrow calls. So filters keep one form, and each distinct value of a batch is hashed once.

On 2 million rows in a folder, on two busy cores, once each: `bucket(speaker, 100) < 90` took 0.10 s, `bucket(id, 100) < 90` 0.35, a substring 0.06 and a plain comparison 0.04. That was no reason for native code.
Removing 200,000 rows by a filter took 2.3 s, and by their ids 2.0. The fuzzer of filters found that a time given as `n` raised Arrow's own error.
