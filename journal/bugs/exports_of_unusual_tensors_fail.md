# Exports of unusual tensors failed, or lost their type

**Found by** a model that tested the exports.

**How it showed.** A tensor of timestamps in seconds came back from Parquet as a flat list in milliseconds. One of size 0 made a Parquet file that could not be read. One of lists crashed the JSON formats.

**Cause.** Parquet has no seconds, and Arrow drops an extension type whose storage changes. Arrow writes lists of fixed size 0, but cannot read them. NumPy took items that are lists for more axes.

**Fix.** The flat list gets its exported type back if its values fit. Size 0 is refused by the column's name. Tensors are shaped by their type alone.

The same model saw that a supervision whose `alignment` is a list is left out of a Lhotse export. That is right, and is reported: Lhotse raises on such a line.

**Test.** `test_so_does_a_tensor_of_other_items` and the next in `tests/corpus/test_export_keeps_meaning.py`.
