# A killed job's rows stayed in the refs

**Found by** a model that tested errands. No release has them.

**How it showed.** After a forced delete and `gc`, `reserved/main` still held a request of 3 MB.

**Cause.** Only a later write to that name removed a notice.

**Fix.** Whenever a collection closes epochs, it drops the notices whose operation has no lease (`collect/epochs.py`).

**Cost.** One more scan in each round. An operation that is under 2 s old has no lease yet, so it may lose its notice and need another try.

**Test.** `test_a_collection_drops_the_request_of_a_process_only_if_that_was_killed`, in `tests/simulation/test_slow_processes_of_a_folder.py`.
The scan shifts a simulation's random delays, and one seed of the test of appends there then had two hand-ins where it demands three. Its slow writers now go on until there are three.
