# Lists of class labels lost their names

**Found by** a model that tested audio formats.

**How it showed.** A list of `ClassLabel` stayed numbers, which meant other classes in other files.

**Cause.** Only a column's outermost feature was looked at.

**Fix.** Labels become names at any depth.

**Cost.** A rerun into a branch that has the numbers stops at the clash of types.

**Test.** `test_class_labels_become_names_at_any_depth`, in `tests/corpus/test_corpus_unreported.py`.
