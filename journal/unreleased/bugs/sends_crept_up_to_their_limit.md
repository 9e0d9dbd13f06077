# Sends crept up to their limit

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Open.** `test_bench_wire.py` allows a cycle 80 sends, a tenth above what was once measured. Six runs now gave 78 to 81, so it failed every other time. We have not found the commit.
In one sample, 30 were the journal's letters, 5 were pings and 4 were keepers' calls. An excess of sends is an expected failure until that is mended, so nothing guards them but the limit on packets.
