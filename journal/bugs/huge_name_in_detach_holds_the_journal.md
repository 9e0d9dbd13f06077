# A key's name of 30 MB in `detach` held the journal's loop

**Found by** a model that tested bad input.

**Cause.** The refusal, `NotFound`, quoted the whole name, and was recorded under its op id. So 30 MB went through the journal in one entry. A column in a pin's filter could do the same.

**Fix.** A refusal's message is cut at 16,384 characters, where it becomes a `Failure`. It costs nothing.

**Test.** `test_a_refusal_does_not_record_a_huge_name`, in `tests/behaviour/test_large_requests_share_the_loop.py`.
