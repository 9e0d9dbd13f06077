# What testing links, copies, exports and `enrich` showed

A model tested these before 0.8.0, and recorded nine bugs. Four were new since 0.7.0:
[dropped scores](bugs/export_drops_scores_that_share_a_digit_with_a_correction.md),
[a copy without its audio](bugs/copy_confirms_a_pin_whose_absorbed_audio_is_lost.md),
[a restore that times out](bugs/restore_times_out_on_lost_links_that_only_history_has.md) and
[tiny clips](bugs/absorbing_every_commit_refuses_many_tiny_clips.md).

## What held

- 82 random histories of links, 19 of them written by 0.7.0. `backup`, `restore` and `check` gave one count, and every commit read after absorbing and deleting the sources.
- 45 s of linking on a cluster, beside `gc`, `check`, 22 absorbs and 10 backups. All 169 snapshots read without their sources, from the restore too. No node was killed.
- 24 of 28 damages to what absorbing wrote were mended or harmless. The other four hit one small object, apparently the hidden branch's head, whose loss is known to stop absorbing.
- 270 of 272 random histories of successive copies. The other two are [one bug](bugs/copied_restore_conflicts_with_the_copied_removal.md).
- 19 types of column, through `enrich` and into Hugging Face. The one that did not load was named.
- `enrich` with one deadly sample in a thousand, and with a key that is always null.
- Three commands killed while making a shared folder, and the rights of four backups.

## Leads

- 13 of 106 histories of copies in both directions differ from one store's, each as in 0.7.0. Only two were examined.
- By reading, a lost segment that the index still knows should stop a first copy, in `list_unread_ids`. It did not on a folder. A cluster is untried.
- Untried: two real users in one folder, lost objects on a cluster, exports to a failing disk, and links into a bucket.
