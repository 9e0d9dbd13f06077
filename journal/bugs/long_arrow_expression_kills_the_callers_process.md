# A very deep Arrow expression kills the caller's process (open)

**Found by** a model that tested the clients.

**How it showed.** A filter of 20,000 comparisons joined by `|` ended the caller with SIGSEGV. No node was harmed.

**Cause.** Arrow recurses through an expression, and overflows the stack.

**Fix.** An expression that is over 4,096 calls deep is refused before Arrow evaluates it. Some that deep did work: use `isin`.

**Still open.** With a stack of 8 MiB, 60,000 crash earlier, as Arrow pickles the expression. pyarrow shows an expression's parts in no other way, so its depth cannot be known before.

**Test.** `test_a_deep_expression_is_refused` in `tests/client/test_plain_errors.py`, and the expected failure after it.
