# The rules run once for each shape of cell

**Problem.** [The new rules](cells-that-only-grow.md) are plain Python, at 30 to 90 µs a cell. Any bulk work that missed a short cut was 3 to 15 times slower than in 0.4.0.

| option | result |
| --- | --- |
| A short cut in arrays for each slow case | Not built. Six cases were slow, and each would restate some of the rules. |
| Compile `merge_rules.py` | Not built. Its time goes on making dicts and sets, which stay, and it needs a new build tool. |
| Remember rulings by a key made for each cell | Not built. Making the key and the result in Python was estimated at 12 µs a cell. |
| Rule on one example, and derive the rest as arrays (chosen) | The rules keep one home, and any case gains, foreseen or not. |

The rules only compare names, compare times, and hash names into new ones. So cells whose names are equal in the same places, and whose times are in the same order, take the same path.
`engine/rules/shapes.py` notes the names that the example makes, makes them for the others, and only then checks which cells fit. A made name often equals a stored one, so the shape cannot be known before.
Times had to be variable too. Otherwise rows from 10,000 segments would be 10,000 shapes.

CPU seconds for 100,000 cells in a folder, on a busy machine, one run each:

| | 0.4.0 | cell by cell | by shape |
| --- | --- | --- | --- |
| Remove rows | 0.98 | 2.75 | 1.03 |
| Merge that | 1.34 | 4.27 | 1.05 |
| Revert it | 1.16 | 5.63 | 1.80 |
| Correct rows | 1.60 | 5.08 | 1.68 |
| `prefer` over rival values | 0.41 | 4.64 | 0.63 |
| Merge old work into values that were settled and then detached | 0.59 | 5.69 | 0.68 |
| Attach over those | 0.49 | 7.13 | 0.69 |

At 10,000 cells, all seven take 0.7 to 1.3 times as long as in 0.4.0. What is left is a hash for each name made, and a dict of anchors for each row. Cells that fit none of 32 examples, and those with the sets of formats 1 and 2, go one by one as before.

`tests/rules/test_shapes.py` compares both ways on random histories, in which some cells stray from the shape. The models, the laws and the stored fixtures also passed with every cell sent through a shape.
A rule that looked inside a name, or at the size of a time, would break this, and that test should then fail.
