# A replacement by null has two names

**Found by** a model that tested merges.

**It showed** when two branches replaced one value by a null, only one of them typed, and one went on to replace that. Their merge was a needless `Conflict`. Empty lists did the same.

**Cause.** A replacement's name is a hash of its content, with as much of its type as is known.

**Fix.** An untyped replacement is named as if it had the type of what it replaces. It stores its cell, since a bare link must still give the name that earlier releases gave it. So it takes the slower way through the rules, as does a stale value that `enrich` replaces so. Mending the names in the merge, as for format 2, was rejected by reasoning: after a detach, the order of merges would decide whether the null shows. Untyped nulls of earlier releases, and those that a revert writes, keep the other name.

**Test.** `test_a_replacement_is_one_revision_whether_or_not_it_is_typed` and `test_so_is_one_that_enrich_makes`, in `tests/behaviour/test_equal_in_type.py`.
