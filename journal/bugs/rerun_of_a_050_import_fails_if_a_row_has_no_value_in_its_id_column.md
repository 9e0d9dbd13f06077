# A rerun of a 0.5.0 import failed if a row had no value in its id column

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** The row was left out as having no id. With `--replace` the import stopped with "no such column". New Lhotse rows under `--replace` also lacked their empty columns.

**Cause.** A row with no value matched nothing. The Lhotse reader deleted the null fields of a correction before anyone knew whether its row was new.

**Fix.** Such a row keeps its usual id if the branch has it with no value too, and another row of its file matches by one. Null fields are now defaults like the others, which only rows that the branch knows go without. At first that made two files which correct different fields of one row contradict each other, so the check of repeats passes over them.

**Since 0.7.0** no row keeps its usual id despite the option: the import stops instead.

**Test.** `test_an_id_column_gives_no_second_id_to_a_clip_of_the_branch` in `tests/corpus/test_corpus_upgraded_commands.py`.
