# Reading pages in one native call

This goes on from [the read path](read-path.md). Every figure is from a shared 32-core machine at a load average of 35 to 65,
where a thread waited for a core about as long as it ran. Compare figures only within a sentence or a table.
`python -m benchmarks.read_targets` repeats the comparisons with other stores.

**Problem.** At 10 million rows a folder scanned on one core, in 320 to 460 ms, and 1,000 ids took 57 to 65 ms. Both were Python
for each page: 7,800 pages in a scan, and about 2,700 in the look-up. Format 2 had changed neither by more than the noise.

**Choice.** `engine/data/_pages.c` finds a read's pages, reads them and checks them, and gives up the interpreter lock once. It takes
only what the system's cache holds. On any trouble at all it gives nothing, and the read goes the old way, which alone knows about
other copies, repair, slow disks and narrower types. So the fast way has no failures of its own to handle.

| a folder, two alternating runs | 0.3.0 | now |
| --- | --- | --- |
| scan, ms | 353 to 517 | 204 to 278 |
| its CPU, ms | 350 to 500 | 300 to 360 |
| 1,000 ids, ms | 85 to 93 | 25 to 31 |
| one id, ms | 0.87 to 1.22 | 0.54 to 0.69 |

**Whose XXH3.** The `xxhash` package documents no C interface, and a call through Python takes the lock. pyarrow ships the header, but
under `vendored`, and it would become a dependency of the build. So we first wrote the long form in 60 lines, and left pages of up to 240
bytes to the package. Ours took 2.1 µs for 64 KB against its 1.2.

We had not looked at the package's library. Its wheels of 3.5 and 4.1 both export upstream's `XXH3_64bits`, so the module now finds that with `dlsym`, and ours is gone.
Reading and checking a cached page of 64 KB went from 4.4–4.5 µs to 3.6–3.8 (the best of 200, three times in turn). Vendoring the header would have added over 7,000 lines.
The package does not promise the symbol. A test fails without it, and reads would only take the old way.

## Wrong guesses

**That leaving the lock would be enough.** The first version used twice the CPU, and was no faster: 6,000 context switches a scan.
Arrow and NumPy give up the lock for each allocation, each new array and most small steps, and each time another thread wakes.
We blamed page faults first. There were under 100 a scan, and other allocators were worse (jemalloc 10,000 faults, malloc 6,000 to 40,000).
The time went with the number of requests:

| bytes in a request | best and median scan, ms | with buffers under 2 MB from malloc |
| --- | --- | --- |
| 16 MB | 231, 404 | 423, 475 |
| 32 MB, at most 262,144 rows | 204, 281 | 310, 378 |
| 64 MB | 143, 227 | 118, 196 |

We took 32 MB and 524,288 rows: a full segment of audio already makes such a batch, so the most that a reader holds is as it was.
After that, cutting buffers from one block gained nothing (median 258 ms against 190), and nor did 4 or 16 requests ahead in place of 8.
What is left is to assemble all columns in the same native call. That needs an allocator that works without the lock, and we did not build it.

**That threads over slabs would do for 1,000 ids.** Those took 62 to 113 ms and 2,300 switches, since each 5 MB slab paid for its own
Arrow arrays. Now a light page is cut down to the wanted values as soon as it is checked, and the next page overwrites it in the
processor's cache. Six threads need no slabs, and make 34 switches. Pages that are Arrow batches still go by slabs once they pass 4 MB a thread.

**That a native read would beat the cache of pages everywhere.** A scan of 3,000 tiny writes went from 24 ms to 55, as it opened each file again.
See [tiny writes and unread columns](read-cliffs.md).

## Not done

- **One id** is about twice as fast as Lance, not five times. Its time is spread over two changes of thread and some 50 small calls.
  Only a second, scalar copy of the look-up's rules, run in the caller's thread, could reach 0.2 to 0.3 ms.
- **Nodes do not send pages as stored.** With the native call a local cluster scanned in 135 to 213 ms, against Delta's 161 to 167.
  Across a network it would still halve the bytes. A node that lacks any segment of a request reads all of it the old way.
- A file system that cannot read without waiting (`RWF_NOWAIT`) always takes the old way.
