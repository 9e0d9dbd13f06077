# A merge dropped a sample that both sides show

**Found by** a model that tested merges and undoing.

**How it showed.** One side showed y and had a removal of x. The other had reverted y to x. Their merge had neither, and no conflict.

**Cause.** A cell that would vanish was refused only if both sides' contents were equal. The models had copied that test.

**Fix.** Any cell that both sides have and their union lacks is a conflict, which `prefer` settles.

**Test.** `tests/behaviour/test_undoing_asks_revisions.py`, and `tests/laws/test_what_a_client_sees.py`.
