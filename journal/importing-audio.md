# Importing audio: lent chunks, and what bounds a cluster

**Problem.** A folder imported clips at 0.4 of Lance's rate, where the floor is 1. Five nodes imported at 1.04 times 0.8.0's rate, where the floor is 1.3.
An import here is 500 clips, or 65 MB in 16 parts. All runs are on tmpfs, on EPYCs whose other cores were busy. [The benchmarks](../docs/reference/benchmarks.md#audio) have the final figures.

## A folder

It used 1.1 of five cores, and 6.8 CPU seconds a GB against Lance's 2.2. The process sent itself each part as a request: it copied the chunks, hashed them again, and read the parts' lists back afterwards.
The roofline on that machine is about 2 s a GB: two passes of BLAKE3 at 0.3 to 0.6 each, a copy and XXH3 at 0.1 each, and 1 for fresh pages of tmpfs. All of that can run without the interpreter lock.

Now the client **lends** its chunks, and the engine stores those that it lacks within the one request, as it always did for an import that fits a part.

- The upload's lease is not renewed meanwhile. The operation's own lease and fence cover its parts, and the simulator stops such a writer at every call while collectors run.
- The chunks are not hashed twice. Their keys come from the same process, so the caller must not change its Arrow buffers during the call, as with any smaller write.
- Our first version stored 25% too much when two reruns raced. A writer named a rival's part, which the rival then wrote again without the chunks that were not its own. A writer that meets rivals now looks again once its own parts are stored, as one that sends them does.

The copy that makes a part was then a fifth of the time under the interpreter lock. It now runs outside it, and eight parts are stored at once, not four.
Each row below takes one change out, in six runs of eight imports after an untimed one.

| | MB/s | the change's own gain, by medians |
| --- | --- | --- |
| As built | 280, 512, 469, 475, 464, 463 | |
| Parts are sent, not lent | 218, 316, 300, 276, 282, 281 | 1.66 times |
| The copy holds the lock | 493, 430, 430, 367, 443, 389 | 1.08, within the noise |
| Four parts at once | 282, 260, 395, 405, 471, 389 | 1.19 |

`audio_path.py`, which also times the first import, gave 396, 387 and 409, against 183 to 313 before. Lance gave 247 to 662, with a median of 616. **That is 0.64 of its rate, so the floor is missed.**
Only where fresh pages were slow did the folder lead, with 333 against 255 and 396 against 247. What is left is mostly serial: 20 to 35 ms to hash an import, and the Python of each part's transaction and of the index, which reads each part's keys back.

**What failed.** BLAKE3 hashes one long input a third quicker than nine bytes and then a clip: 0.39 s a GB with the copy that joins them, against 0.58. But that copy holds the interpreter lock, and four threads then took 31 to 44 ms to hash an import, where they had taken 20 to 31. It was taken out.
One, two or four hashing threads, and 8 or 16 parts at once, were within the noise of each other.

## Five nodes

The five nodes and the client share five cores, and use 3.3 of them on average. An import takes 25 to 45 ms to hash, 200 to send and 50 for its two requests of rows. While it sends, it uses about four cores.

| s a GB, on two overloaded cores | kernel | Python | cipher | copies | BLAKE3 |
| --- | --- | --- | --- | --- | --- |
| Client | 1.1 | 0.4 | 0.8 | 0.5 | 0.4 |
| Fronts | 2.6 | 2.5 | 2.1 | 1.0 | 1.0 |
| `blobs` | 2.0 | 1.1 | 1.2 | 0.8 | |

The other roles take 5 more, of which over half is what they spend when idle. Parts are stored with k = 2, so 1.55 bytes cross between nodes for each that is imported.

We guessed that more parts at once would fill the idle cores. **That was wrong:** each part only took longer. Three runs each, side by side on cores of their own, in MB/s:

| parts at once | 4 | 8 | 16 |
| --- | --- | --- | --- |
| A front hashes and encodes in threads | 150, 196, 219 | 160, 204, 191 | 144, 201, 193 |
| On its loop (kept: it spares two hand-overs a part) | 151, 211, 213 | 158, 209, 199 | 151, 211, 192 |
| In threads, with a part's body from the heap | 155, 197, 217 | 153, 208, 234 | 166, 197, 215 |

The heap saved 3 to 10% of the servers' CPU, but needs the larger `malloc` thresholds that [cost a front 100 MB](writing-audio.md#cpu). It was left.
Also kept: a part is sent from where it lies, which spares the client two copies, and a front reads the refs once for it, not twice.

Those two were not timed apart. With hashing on the loop they gave 165, 200 and 210 MB/s, beside 158, 184 and 183 before, and the client's CPU fell by an eighth. In turn, 0.8.0 gave 161, 204 and 180: **1.11 times** by medians, and within its range.

**The floor is missed.** A further sixth of all the CPU would have to go. No copy is over 2% of it. The cipher is 17%, and [a quicker one](what-a-clip-costs.md#not-kept) needs a newer OpenSSL or a record layer of our own.
