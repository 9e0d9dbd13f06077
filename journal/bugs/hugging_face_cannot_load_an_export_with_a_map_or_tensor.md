# Hugging Face could not load an export with a map or a tensor

**Found by** a model that tested the exports.

**It showed** as `load_dataset` refusing an export that had given no note.

**Cause.** `datasets` has no maps, small decimals or extension types but its own and JSON.

**Fix.** A note names each such column. The export is not refused, since other readers of Parquet and `import` take it.

**Test.** `test_just_the_columns_that_hugging_face_cannot_load_are_named` in `tests/corpus/test_export_holds_up.py`. It asks `datasets` itself.
