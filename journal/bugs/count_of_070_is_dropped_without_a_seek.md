# A count of 0.7.0 is dropped without a seek

**Found by** a model that tested the last fixes.

**It showed** as repeated rows, with no error, when a `StatefulDataLoader` of `Batches` with no `seek` stood beside a plain loader, and resumed inside an epoch that 0.7.0 had saved. 0.7.0 resumed it exactly.

**Cause.** `Ledger._load_beside_seeks` drops the count of any dataset of ours, whether or not it has a `seek`.

**Fix.** The count is dropped only if the dataset has a `seek` into the epoch.

**Test.** `test_a_count_gives_way_only_to_a_seek_that_was_made`, and [a script](scripts/count_of_070_is_dropped_without_a_seek.py).
