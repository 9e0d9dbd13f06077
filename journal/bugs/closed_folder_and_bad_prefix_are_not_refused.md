# A folder that may not be entered, and a bad `prefix`, got no clear refusal

**Found by** a model that tested the operator's tools. `connect` raised a raw `PermissionError`, as did `backup` and `restore`. With `prefix = "a//b"`, `cluster up` waited.

**Cause.** The first look at the folder came before the handler. The prefix was first parsed in the workers, by the bucket's client.

**Fix.** Both are `InvalidInput`. The cluster file refuses the prefixes that the client cannot parse.

**Tests.** `test_a_folder_that_may_not_be_entered_is_refused` in `tests/storage/test_several_users.py`, and the table of refusals in `tests/cluster/settings/test_cluster_file.py`.
