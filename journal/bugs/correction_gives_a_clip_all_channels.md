# A text correction gave a one-channel clip all channels

**Found by** a model that tested corrections. 0.5.0 has it too.

**How it showed.** A dump of Kaldi or Lhotse rows, given to `--replace`, gave each row both speakers of its call, and so dropped its keys. In the same way a row got its whole recording if the dump omitted its times, if it was a NeMo line with a `duration` alone, or if other rows had a `payload_start`.

**Cause.** The dump has the row's path, and the table's reader cut the file by less than the first reader had.

**Fix.** `corpus/parts.py` looks at each line that repeats its row's path. If the row's columns describe less of the file than the line does, that part is cut and compared with the payload. The same bytes keep it, unless they are [just the file's beginning](replace_ignores_a_file_mended_to_be_longer.md). Otherwise the row is reported, except for a `duration` alone that matches nothing, which may be out of date.

**Weighed.** Cutting tables by `channel` would change what files import as, and Lhotse's channels need not count within one file. Keeping every payload whose path is unchanged would ignore mended files.

**Not covered.** The branch does not record options. A correction that repeats the path needs the first import's `--time-columns` or `--times ignore`, as a rerun does.

**Cost.** Under `--replace`, such lines are looked up on the branch, and their audio is read twice.

**Tests.** `test_a_dump_changes_only_what_was_edited` and those after it in `tests/corpus/test_corpus_dumps.py`.
