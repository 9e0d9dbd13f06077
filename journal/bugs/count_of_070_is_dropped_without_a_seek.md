# A count of 0.7.0 is dropped without a seek

**Found by** a model that tested the last fixes.

**It showed** as repeated rows, with no error, when a `StatefulDataLoader` of `Batches` with no `seek` stood beside a plain loader, and resumed inside an epoch that 0.7.0 had saved. 0.7.0 resumed it exactly.

**Cause.** `Ledger._load_beside_seeks` drops the count of any dataset of ours, whether or not it has a `seek`.

**Fix.** None yet.

**Test.** [A script](scripts/count_of_070_is_dropped_without_a_seek.py).
