# After a power cut, a node took its store for a restored one

**Found by** a model that cut the power under load. Nodes logged a "new history", forgot their deletions, and built their catalogs again. Nothing was lost, but repair could bring garbage back.

**Cause.** `repair/histories` was written in place, with no sync.

**Fix.** It is replaced atomically and durably. Two other files lacked a sync: `repair/adopted`, without which a start trusts the ends of logs that have no synced length, and a new `cluster.toml`. The other small files are caches, or are written again at each start.

**Test.** `test_the_notes_of_histories_and_of_adopted_logs_outlast_a_power_cut`, in `tests/cluster/replicas/test_restored_names.py`, records what is synced. The power cuts were not run again, and the cluster file's sync has no test.
