# A very deep Arrow expression kills the caller's process

**Found by** a model that tested the clients.

**How it showed.** A filter of 20,000 comparisons joined by `|` ended the caller with SIGSEGV. No node was harmed.

**Cause.** Arrow recurses through an expression, and overflows the stack.

**Fix.** An expression that is over 4,096 calls deep is refused before Arrow evaluates it. Some that deep did work: use `isin`.

With a stack of 8 MiB, 60,000 still crashed as Arrow pickled the expression, which is the only way to see its parts. That is now done in a thread with a stack of 256 MiB, which was enough for 400,000. It costs a call with an expression up to three short threads. Nothing else starts one: a first draft hung on a function whose module was being imported.

At 200,000, Arrow crashes as Python frees the expression, whether or not hedgerow saw it.

**Test.** `test_a_deep_expression_is_refused` in `tests/client/test_plain_errors.py`, and the test after it.
