# What testing the fixes of copies, exports and `enrich` showed

A model tested these before 0.8.0. Six of its seven finds were new since 0.7.0:
[a `fn` that needs two rows](bugs/enrich_takes_a_fn_that_needs_two_rows_for_spoiled.md),
[a worker without the mount](bugs/worker_without_the_mount_gives_up_the_others_samples.md),
[a batch computed again](bugs/enrich_computes_a_batch_again_for_each_bad_sample.md),
[a half space](bugs/export_keeps_a_redacted_name_with_a_half_space.md),
[an accented word](bugs/export_keeps_a_redacted_name_beside_an_accented_word.md) and
[a list that is put back](bugs/absorb_forgets_audio_whose_list_is_put_back.md).
The other is [a spoiling sample in the first batch](bugs/spoiling_sample_in_the_first_batch_stops_every_run.md).

## What held

- 341 random histories of successive copies from one branch ended as in one store.
- Three nodes took 2,683 merges beside four reverts of 5,000 withdrawals, and lost or doubled no row. No node was killed.
- A detach and a rounded subset that 0.7.0 made were replayed by their op ids.

## Leads

- A replacement by an untyped null or an empty list, made once by 0.7.0 and once by this release, conflicts needlessly after one side replaces it. Within either release it does not.
- After 100,000 rows with eight keys were corrected, a copy of one more row took 10.5 s, and of a detach 21.8 s. 0.7.0 took 4.4 s and 3.6 s. That is one run on a shared machine.
- About 490 histories had side branches or the receiver's own writes. At least 30 differed from one store's, and not all were examined. One was found to be new: an older pin, sent after new audio, conflicts.
- 21 of 120 histories differ between a subset of 0.6.0 and a new one, 19 by a refusal. In one of the others, a branch reverted its merge of the source, and the old subset then merged without its withdrawals, where a new one conflicts.
- Untried: copies between clusters of two releases, and lost absorbed objects on a cluster.
