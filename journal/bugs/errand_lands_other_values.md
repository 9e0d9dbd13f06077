# An errand landed other values than its caller sent

**Found by** a model that tested [errands](slow_process_starves_or_holds_a_folders_branch.md). No release has them.

**How it showed.** A slow process imported [a dictionary of a dictionary](cluster_stores_indices_of_a_nested_dictionary.md). Another landed the indices under its op id, and the caller got `OpIdReused`.
The tester also suspected that a helper who is paused could land a dead caller's request much later, which a simulation confirmed.

**Cause.** A helper published whatever it had decoded, whenever it got to it.

**Fix.** A helper has a *mandate* (`engine/landing/errands.py`). The notice carries the hash of the holder's request, and the helper stops unless its own is the same. Its transaction is guarded by the notice's revision. So it lands nothing after another write has outlasted that notice, or a collection has dropped it.

**Cost.** A helper also gives up if the holder posts its notice anew.

**Tests.** `test_an_errand_that_reads_as_another_request_is_left_to_its_holder` and the one after it, in `tests/simulation/test_slow_processes_of_a_folder.py`.
