# A request's list of pages took forty times its size

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Found by** a model that tested pages as sent. No release had it.

**It showed** as 313 MB and 0.35 s to decode a hand-made body of 8 MB, which was admitted by its own size.

**Cause.** The bytes that pages stand for had a limit, but the lists of where they start had none. A number of one byte in MessagePack can take 40 in Python.

**Fix.** The decoder refuses a list longer than any column of 4 MiB needs. With 4,096 such columns, a request could still take about 40 MB, by arithmetic.

**Test.** `tests/fuzz/test_light_requests.py`.
