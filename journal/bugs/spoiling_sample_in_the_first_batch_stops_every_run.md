# A spoiling sample in the first batch stops every run

Found by a model that tested the fixes of 0.8.0. 0.7.0 got past no such sample.

**Promise.** `hedgerow enrich` replaces a worker in which `fn` stops working, and gives up only the bad samples.

**How it shows.** A run gives up on a sample that spoils its process, as a failed assertion on a GPU does. Then 500 samples are imported. Three more runs with one worker compute none of them, since each starts with that sample.

**Cause.** `Computer._try` calls `on_spoiled` only once `fn` has worked in this process. Otherwise `fn` is taken for broken.

**Fix.** A worker that would stop is replaced once, by one that first tries an earlier success. With no such success in the store, the run still stops.

**Test.** `test_so_it_does_in_its_first_batch`, in `tests/enrich/test_enrich_processes.py`. [The script](scripts/spoiling_sample_in_the_first_batch_stops_every_run.py) first showed it.
