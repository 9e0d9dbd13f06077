# Compacting small segments of rows

**Problem.** A scan of ten-row writes gave 138,000 rows a second. Each segment costs an entry of the log, a header and a page: 72 µs, whatever its size.

| option | |
| --- | --- |
| Rewrite the commits | Addresses and digests would change. |
| [Bundles](bundles.md) | They store and match an address for each row, and scans of them are 12 times slower than plain ones. Rows are already in order. |
| Keep what a scan has condensed | The first scan, and each on another front, would stay slow. |
| **A copy that is an ordinary segment** | Kept. A table says where each member starts. A read changes its addresses with a few array operations, and all the code for pages and types serves as it is. |

The table also has each member's width and check. Without them, a cold scan would still decode every entry of the log.

A copy has segments of one stretch of 4,096 entries, with the same stored types. The collector makes it once they are swept, in at most a fifth of its time. A store of an earlier format gains them likewise.

**Collected rows must go.** No copy is published during a full collection, which drops each that has a row it frees. The simulator stops either side at its calls, and then searches all objects for those bytes.

**Costs.** Such rows are stored twice, though the copy is coded. The metadata has about 180 bytes for each copy, of up to 65,536 rows. Backups leave them out.
Only a read that meets 16 segments of one stretch uses them, so a scattered `get` from a long log gains nothing.

**Measured** on three local nodes, with 602,560 rows from 60,000 writes, in single runs on eight cores. A cold scan of ids took 0.19 s, or 3.1 million rows a second.
A warm scan of all five columns took 0.116 s, against 0.024 after one large import. **That is 4.8 times, where the aim was 3.** The listing of pieces binds it: 30 calls in series, of 2,048 segments each.

Just after a `gc` that had freed rows all over that log, the same scan took 5.1 s on a restarted cluster. The copies had been dropped, and take their time to return.
