# The command gave up before a batch was split

**Found by** a model that tested `enrich`.

**It showed** as "36 workers in a row died", with nothing computed, when one clip in a thousand killed its process.

**Cause.** A dead worker kept its lease for 8 s. Its successors took new batches meanwhile, and used up the limit on deaths before any batch had died twice.

**Fix.** A successor names the worker that it replaces, whose leases then end at once. So a deadly batch is narrowed down first. That alone would still stop at a stretch of deadly samples. After ten deaths in a row, a worker therefore takes a batch from elsewhere, and first tries `fn` on an earlier success. If that works, the count of deaths starts again.

**Test.** `test_a_successor_with_the_same_token_waits_for_no_lease` and `test_the_command_gets_through_a_stretch_of_deadly_samples`, in `tests/enrich/test_enrich_goes_on.py`.
