# The merge of a subset of 0.6.0 keeps a withdrawn sample

**Found by** a model that tested subsets.

**It showed** when a team that had a sample merged a subset which 0.6.0 had made after the trunk withdrew it. The sample stayed.

**Cause.** Such a subset holds nothing of a removed id. Release 0.7.0 mended only new ones.

**Fix.** The merge asks the source of each such subset, for the rows that its target has (`engine/notes/old_formats.py`). Bringing the others too would leave withdrawn ids whose restore finds no row. It costs a look at the revisions of that source which the target has not seen.

**Test.** `tests/format/test_stored_subsets.py`, and seeded histories in `tests/laws/test_what_a_client_sees.py`.
