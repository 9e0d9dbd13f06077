# A dataset transposed a tensor that it gave as lists

**Found by** the model that fixed [the exports' tensors](export_ignores_a_tensors_permutation.md), on making the same mistake.

**How it showed.** A tensor of text, or of integers with a null, came with its axes reversed.

**Cause.** One with no permutation has `None` for it, and NumPy's `transpose(None)` reverses the axes.

**Fix.** `None` leaves them in order.

**Test.** `test_so_does_one_that_is_given_as_lists` in `tests/pytorch/test_torch_datasets.py`.
