# A filter that cast text to a decimal crashed every node's front

**Found by** a model that tested the clients. A fuzz of every function and cast that a filter may have, over extreme values of 40 types, found the other cases.

**How it showed.** With one cell of `1e-999999999`, `field("score").cast(decimal128(18, 6)) > 0` killed the front of each node that the reader tried, with SIGSEGV.
So did a decimal constant with such a text in a request, and a filter on a column whose scale is 10^9. An edited export with such a decimal crashed `import`, and one with the duration `PT1e999990S` held it up.

**Cause.** Arrow rescales a decimal by a table of powers of ten, and does not check the index. Smaller exponents read past the table without a crash. Text of over 38 digits wrapped around.

**Fix.** Before such a cast, a pattern lets through only the numbers that stay within the table, and the others are refused (`filters/decimals.py`). So are scales beyond 76, and casts between scales that lie too far apart.
Constants and imported values are given their type's scale by Python (`values/decimals.py`).

**Cost.** A pattern for each cell of such a cast. A text with an exponent may have 19 digits and an exponent of 19: cast others to a float.

**Tried.** Refusing the cast altogether would stop filters that work. A list of bad exponents would miss `1e0xFFFFFF00`, since Arrow's parser of integers reads hexadecimal.

**Test.** `tests/filters/test_decimal_casts.py`.
