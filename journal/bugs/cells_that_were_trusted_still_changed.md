# Cells that were trusted still changed

**Symptom.** A model that tested the client found three. A NaN inside a list or array of a pandas column read back as null. 02:30 on the day that Paris skips it read back as 03:30.
`remove`, given a `datetime64` before another NumPy scalar, crashed the process.

**Cause.** Each went round the comparison. The property test's oracle called every NaN of pandas a null, a column of one zone counted as plain, and lists of ids were not surveyed.

**Fix.** A column of pandas with nulls inside its cells is converted again as a list of Python's, which took 0.16 s for 10,000 lists of 400 floats, against Arrow's 0.08.
Only a fixed offset is plain. Ids go through the same survey.

The opposite fault was in `enrich`: Arrow's safe cast refuses every integer over 2^24 for float32, though 20,000,000 is exact. The round trip now decides.

**That fix refused too much.** `to_dict("records")` and `groupby().agg(list)` put NaN for missing text inside a cell, which 0.6.0 rightly stored as null. Of 591 ordinary columns written by both releases, those were the needless refusals.
So a NaN of pandas stays one only where the type is a number. And with `types=`, a list of Python's integers is read straight as `uint64` or a decimal, if it reads back equal.
