# `enrich` computes a batch again for each bad sample

Found by a model that tested the fixes of 0.8.0. It is new since 0.7.0.

**Promise.** Workers converge to exactly the missing work.

**How it shows.** Of 10,000 samples, `fn` raises on 90. The command computes 286,390 rows for the 9,910 values. 0.7.0 computed 9,913.

**Cause.** `Computer._known_good` is the whole first batch, and `_try` calls `fn` on it after each failure of a single row.

**Open.**
