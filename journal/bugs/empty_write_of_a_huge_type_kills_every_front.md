# An empty write of a huge type made reads kill every front

**Found by** a model that tested stress.

**How it showed.** An attach with no rows declared a key of 16 GiB a value. Each `head(1)` then built that null.

**Cause.** Nothing bounded a type's width, and a read of one row was never refused.

**Fix.** A type is refused if one value would be larger than a write may be. If a store has one already, so is a read of it. Wide nulls wait for room like values.

**Test.** `tests/client/test_huge_types.py`.
