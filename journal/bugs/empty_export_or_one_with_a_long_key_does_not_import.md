# An empty export, or one with a long key, does not import

**Found by** a model that tested the clients.

**It showed** as "it holds no manifest and no audio", "the file is empty", or "is longer than 200 bytes". Nothing was written.

**Cause.** An empty WebDataset had no shard, and an empty manifest no format. A producer and a key may each have 200 bytes, and came back as one column.

**Fix.** An empty WebDataset gets one empty tar. An empty manifest is known by the stamp beside it. A name that is too long is shortened, and ends in a hash of the whole.

**Test.** `tests/corpus/test_odd_exports_import_back.py`.
