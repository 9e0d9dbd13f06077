# `--id-column` doubled the clips of overlapping tables

**Found by** a model that tested the importer's fixes. No release had this.

**How it showed.** The branch had `train.tsv` under Common Voice's usual ids and `test.tsv` under the column's. `validated.tsv`, which lists both, added the test clips again.

**Cause.** The majority of a file's rows chose the kind of id for all of them.

**Fix.** Each row keeps the id that the branch has for it, and a new row takes the column's. The import stops if a file has rows under their usual ids, and another whose usual id has a different value in the column. The rows that keep their usual ids are listed in memory, at about 250 bytes each.

**Since 0.7.0** no row keeps its usual id despite the option: the import stops instead.

**Test.** `test_an_id_column_gives_no_second_id_to_a_clip_of_the_branch` in `tests/corpus/test_corpus_upgraded_commands.py`.
