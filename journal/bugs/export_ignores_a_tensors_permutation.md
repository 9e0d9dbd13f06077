# A JSON export ignored a tensor's permutation

**Found by** a model that tested the exports. 0.5.0 has it.

**How it showed.** A transposed tensor had other nested lists in WebDataset, NeMo and Lhotse than `get` and the PyTorch datasets give.

**Cause.** It was shaped as Arrow stores it. The importer made the same mistake backwards, so round trips hid it.

**Fix.** Both apply the permutation. Such an export's stamp keeps its schema under a new name. So an older export is still read as stored, and an older release sees no stamp and reads plain lists, where it would have scrambled them.

**Tests.** The first three in `tests/corpus/test_export_keeps_meaning.py`.
