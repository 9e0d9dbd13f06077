# Receiving large bodies in several threads

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** On 13 local nodes, one client [scanned clips 2.3 times slower](reading-from-holders.md) than 0.6.0's. We guessed that it waited for its 13 shares one after another.
That was wrong: more at once gained nothing. And we had timed it without TLS, which only a cluster on one machine may lack. With TLS, both releases took five to ten times as long.

Python gives up its interpreter lock for each call on a socket, and a TLS read gives one record of 16 KiB. So eight threads passed the lock around 16,000 times in a scan.

## Options

256 MB of 128 kB clips, on 13 local nodes and 32 cores that ran nothing else. Medians of seven, in turn, in ms. `experiments/shares_and_folders.patch` has the switches and the script.

| | scan | 256 random clips | scan, TLS | random, TLS |
| --- | --- | --- | --- | --- |
| Before | 196 | 63 | 1,127 | 106 |
| Three or four shares at once | 196 | 88 | | |
| **A whole share in one call** (`MSG_WAITALL`), chosen without TLS | 168 | 57 | | |
| The same, four at once | 168 | 63 | | |
| **Threads take turns to read what has come,** chosen with TLS | 156 | 61 | 511 | 97 |
| The same, three or four at once | 204 | 72 | 567 | 118 |
| A look-up is not divided, and fetches 13 shares at once | | 45 | | 87 |

Turns did as well without TLS, but would limit the kernel's copying to one core. The last row was left out, since a client cannot know beforehand that its rows have clips, and others gain by being divided.
A turn is at most 1 MiB, and never waits for the network. One that lasts 50 ms is not waited for.

## Against 0.6.0

The same method, in turn. Each figure is a run's median.

| ms | 0.6.0 | now |
| --- | --- | --- |
| scan | 183, 90, 84 | 154, 181, 165 |
| 256 random clips | 38, 44, 35 | 55, 57, 51 |
| scan with TLS, one run | 925 | 468 |
| 256 random clips with TLS, one run | 71 | 91 |

**With TLS a scan is twice as fast as 0.6.0's. Without, it is still 1.8 times slower, and misses the target of a tenth.**
The limit seems to be one client's interpreter. It makes 113 requests where 0.6.0 made about nine, and spends 50 ms of user time for 9. With nodes and client on three cores it is the quicker, 153 ms for 254, since the servers do half of the work.
Fewer and larger shares would need larger batches, and were not tried. Nor were separate machines, or a dead minority with this code.
