# Testing the last fixes of the clients

A model tested exports, copies, imports, `log`, `enrich` and the loaders, mostly against 0.7.0.

## Found

Each account says whether it is still open. The last two were new since 0.7.0.

- [Redacted words stay where both sides agree](bugs/export_keeps_redacted_words_where_both_sides_agree.md).
- [An edit of `supervisions` is still overruled](bugs/edit_of_supervisions_is_still_overruled.md).
- [Alignments of unreplaced text go](bugs/export_drops_alignments_of_unreplaced_text.md).
- [A correction of `text` undoes an earlier edit](bugs/correction_of_text_undoes_an_earlier_edit_of_supervisions.md).
- [A copy loses the detach of a replaced, hidden value](bugs/copy_loses_the_detach_of_a_replaced_hidden_value.md).
- [A second loader vouches for the first](bugs/second_loader_vouches_for_one_that_starts_again.md).
- [A copy makes a commit for each edited cut](bugs/copy_makes_a_commit_for_each_edited_cut.md).

## Held

- In 400 random histories, `diff` and `history` agreed with scans, and `log(id=)` missed no change that showed.
- 51 histories gave the same answers and rows on a folder and on three nodes, under 21 kills and pauses. One differed in its log, as below.
- 120 settings of `Batches` and `IterableDataset` gave 0.7.0's batches, and resumed exactly.
- `hedgerow enrich` gave the right values with eight kinds of failing `fn`.
- About 600 damaged Ogg, MP3 and MP2 files gave no shifted part.

## Leads

- A merge conflicts needlessly after this: replace a copied value, detach it and hide it, copy, show and write the first value again, and copy. 0.7.0 merged that, and conflicted only if the row showed throughout. It came with the fix of the lost detach.
- `log(id=)` of a removed sample listed a merge of equal work in one store, and not in another with the same history.
- 10,000 cuts with corrected text took 7.8 s to export and 5.1 s to copy, where 0.7.0 took 1.3 s and 0.8 s. That is one run on a busy machine.
- Emptying a cut's `supervisions` leaves its `text` in an export.
- Two `StatefulDataLoader`s of `Batches` are refused a resume from an epoch's last step. One alone resumes, and 0.7.0 skipped steps.
- Under `limit_train_batches=1`, a loader that counts its epoch as a pass is made is refused at an epoch's end.
- An MP3 beside an AppleDouble file goes to the other decoder, whose part differed by one step in 32,768. A rerun without that file may report it.
- Untried: several ranks, buckets, TLS, partitions, and the mending of links.
