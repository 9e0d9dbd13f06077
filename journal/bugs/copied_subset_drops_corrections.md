# A copied subset dropped its corrections

**Found by** a model that tested the command line.

**How it showed.** Reviewed rows were pinned with `--where`, copied back and merged. A correction to an older value counted as unchanged.

**Cause.** The search for a twin stopped at a subset, since building on its source would have removed all that it leaves out.

**Fix.** The twin is narrowed to the same ids, and only their changes are written ([the design](../copy-builds-on-a-twin.md)). That leaves a pin under `copy/NAME/` for every 8 MiB of ids, and the client holds the ids in memory.

**Test.** `test_a_subset_brings_its_own_corrections_only` and `test_branches_of_subsets_bring_their_removals` in `tests/client/admin/test_copy_as_one_store.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
