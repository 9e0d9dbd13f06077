# A rerun of a 0.5.0 import with `--id-column` doubled the corpus

**Found by** a model that tested the importer's fixes. No release had this.

**How it showed.** 0.5.0 imported Common Voice with `--id-column path`, and ignored the option. The same command after the upgrade added every clip again, as `x.wav` beside `x`.

**Cause.** The option [now applies to every format](id_column_is_ignored_by_most_formats.md), and turns off the search for known clips.

**Fix.** A file keeps its format's ids if the branch has more of its rows under those, with the same value in the named column, than under that column's. It costs one more pass and two look-ups a row, only with the option and in these formats. That vote was wrong for [overlapping tables](id_column_chosen_by_file_doubles_overlapping_tables.md) and [removed rows](rerun_with_id_column_brings_back_a_removed_file.md), so each row is now decided alone.

**Since 0.7.0** no row keeps its usual id despite the option: the import stops instead.

**Test.** `test_an_id_column_gives_no_second_id_to_a_clip_of_the_branch` in `tests/corpus/test_corpus_upgraded_commands.py`.
