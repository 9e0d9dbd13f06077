# A rerun with `--id-column` brought back removed samples

**Found by** a model that tested the importer's fixes. No release had this.

**How it showed.** 0.5.0 imported Common Voice and ignored the option. All the rows of one table were removed. The same command after the upgrade added them under the column's ids.

**Cause.** Only rows that were present counted for the usual ids.

**Fix.** A removed row counts too. Its value in the column is read from the commit before its removal, so another corpus with the same usual ids is still set apart. Where history does not say, the row keeps its usual id. It costs a look-up of removed ids, and a search of history for those found.

**Since 0.7.0** no row keeps its usual id despite the option: the import stops instead.

**Test.** `test_an_id_column_gives_no_second_id_to_a_clip_of_the_branch` in `tests/corpus/test_corpus_upgraded_commands.py`.
