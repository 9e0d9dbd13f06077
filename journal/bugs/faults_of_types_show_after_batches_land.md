# Two faults of types showed only after batches had landed

**Found by** a model that compared the guide with the reference, which admitted them.

**How it showed.** A fault of a whole file should stop an import before it writes. A type that clashed with the branch's, and a nested integer over 2^53 that had to become a float, stopped it at the first batch with such a value.

**Cause.** The first was left to the store. The second is known only once the column's type is, and only plain columns were tried as floats in advance.

**Fix.** Settling the types compares each with the branch's, by the store's own rule. A column with no value takes the branch's type. If nested integers become floats, every chunk is converted once before the first write.

**Cost.** In that last case, one more pass of the manifests. A type that another writer gives the branch during the import can still stop it midway.

**Tests.** `tests/corpus/test_corpus_late_faults.py`.
