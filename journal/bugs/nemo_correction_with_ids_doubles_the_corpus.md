# A JSON correction with `id` and `audio_filepath` doubled the corpus

**Found by** a model that tested corrections. 0.5.0 has it too.

**How it showed.** A table's rows were dumped with `sql --json`, and given to `import --replace`. Every line became a new row under its path, and the typo stayed. A dump of Lhotse cuts lost an edit of `text`, and had its `custom` encoded twice.

**Cause.** The format was told by the keys alone. NeMo's reader ignores `id`, and Lhotse's the columns that it makes itself.

**Fix.** `corpus/dumps.py` asks the branch. If `id` may name another row than the line's path does, the import stops and names the options. An `id` that only repeats the path is dropped. Under `--replace`, Lhotse's reader takes JSON text for what it encodes. The lost edit of `text` [stays open](dump_of_cuts_trims_whole_files_and_drops_keys.md).

**What failed.** Reading such a file as a table [replaced payloads](text_fix_in_a_nemo_dump_replaces_the_audio.md).

**Weighed.** Letting `id` win always would change the ids of earlier imports. Letting it win wherever the branch has it would overwrite another corpus's row `0`.

**Cost.** A NeMo manifest with an `id` is read up to twice more, and its ids are looked up, if the branch exists. Lines that match a row by id and path have their audio compared.

**Tests.** `test_a_dump_changes_only_what_was_edited`, for every format, and the tests of ids in `tests/corpus/test_corpus_dumps.py`.
