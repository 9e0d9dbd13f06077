# `sql` printed values that had overflowed on their way to Arrow

**Found by** a model that tested the command line, and then by trying each type of DuckDB at its limits.

**How it showed.** An interval of 2,666,666 hours was negative. `'infinity'::timestamp_ns` was a day in 2262, and the year 40000 with a zone was -25536, in `head` too. A far `date64` was 1970-01-01.

**Cause.** A list named the types that must go as text, and had been extended for each of three earlier bugs.

**Fix.** The list now names those that may go through Arrow: numbers of 64 bits, decimals, text and bytes. All others go as DuckDB's text, and wide integers become numbers again.

**Tests.** `tests/cli/test_cli_unusual_values.py`.

**On the way in too,** as the next model found. DuckDB read a `duration[ns]` of 1,500 as 1 µs, and the last `timestamp[ns]` as "infinity". It has no type that holds them, so `sql` refuses a query that reads one.
`to_dataset()` does not, since Arrow's own readers get them whole. And `head` cut a `time64[ns]` to Python's microseconds; it now prints Arrow's text.
