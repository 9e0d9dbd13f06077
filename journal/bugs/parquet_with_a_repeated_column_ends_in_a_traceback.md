# A repeated column in Parquet, and two other inputs, ended in a traceback

**Found by** a model that tested the clients. 0.5.0 has the first.

| input | cause | now |
| --- | --- | --- |
| A Parquet file with two columns of one name | `schema.field` raised `KeyError` | `InvalidInput` names the column |
| A host with an empty or overlong label | The socket raised `UnicodeError` | `InvalidInput`, as the URL is read |
| `head -n 10**30 --where` | `islice` takes no such number | It gives every row that passes |

**Test.** `test_a_repeated_column_of_parquet_is_refused` in `tests/corpus/test_corpus_other_writers.py`, and the first two of `tests/client/test_plain_errors.py`.
