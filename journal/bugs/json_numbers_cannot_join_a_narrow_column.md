# JSON numbers cannot join a narrow column

**Found by** a model that tested the clients.

**Promise.** A column takes the branch's type if its values fit, and a number is rounded to its column's float type.

**How it shows.** A key or column is float32, int32 or a list of float32, as `enrich --types` or Parquet makes it. `attach` or `import` of JSON Lines with `0.5`, `5` or `[0.5]` is refused: "is float on the branch, but double here". The same numbers in CSV go in.
The advice to use `--type` cannot work, since that gives only float64 and int64. A list has no way in by CSV either.

**Cause.** `corpus/types.py`, `_fits`, compares JSON's inferred float64 or int64 with the branch's type, and not the values.

**Fix.** A number whose type no file states takes the branch's width, at any depth. One out of range stops the import before it writes.

**Test.** `test_json_numbers_take_the_width_of_the_branchs_column`, in `tests/corpus/test_corpus_unreported.py`.
