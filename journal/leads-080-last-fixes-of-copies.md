# What testing the last fixes of copies and cuts showed

A model tested these before 0.8.0, in folders alone. Its five finds were all new since 0.7.0:
[fields that other cuts lose](bugs/one_edited_cut_strips_the_others_of_a_copy.md),
[a reverted edit](bugs/reverted_edit_keeps_a_cut_out_of_exports.md),
[a later correction](bugs/cuts_later_correction_is_judged_by_an_earlier_edit.md),
[a list of languages](bugs/copy_crashes_on_a_supervision_with_a_list_of_languages.md) and
[a slow copy](bugs/copy_of_corrected_cuts_reads_all_their_words.md).

## What held

- Six random histories of 400 samples each went to and fro, with removals, detaches and reverts. One was begun by 0.7.0. No sample differed from one store's because of the last fixes.
- Twelve crossing copies, after both stores had detached and removed the same samples, stored no more than before those fixes. They took about 1.7 times as long, in one run on a shared machine.
- `enrich` went on after an outage and past bad samples, and refreshed values with nulls. A restore by link mended a pin.

## Leads

- The laptop detaches a value. The lab replaces it, sends that, and reverts it. The laptop detaches the replacement too, and sends its pin. The lab then shows the first value, and one store shows none.
- Both stores write an equal value where the laptop had detached one. The laptop sends a pin, reverts its write, and sends another. Merging that conflicts, where one store and 0.7.0 do not.
- If a cut's `text` and supervisions are corrected together, and the supervisions alone are edited back, an export may overrule the edit.
