# What is left in a front

**Problem.** Fronts were a cycle's largest cost, and the aim was to halve them. With TLS and several fronts a node, [handing writers over](handing-writers-over.md) does that. Without TLS **the aim is missed:** [huge pages](huge-pages-after-a-fork.md) and the trims below give a twentieth to a tenth on quiet cores.

**Method.** A timer on the loop's CPU clock sampled Python's stack and the native address together. To compare two trees, the nodes of one cluster ran one each, at the same time, and then swapped.

| a front of five nodes with TLS, at 4.9 ms a cycle | % |
| --- | --- |
| Python and the event loop. No function has over 2%. | about 58 |
| Hashes, claims, pages and coding | about 19 |
| Encryption and its copies | about 12 |
| System calls | about 8 |

## Kept

A request has two coroutines fewer around it, and its handler takes its arguments by position. The clock needs no second coroutine, and live twins are found by a filter in place of `np.isin`, which had been 1.8%.
Together, in ms of a front a cycle: 1.87 and 2.10 became 1.77 and 2.05 with 100 rows, and 4.43 and 3.96 became 4.30 and 3.89 with 10,000.

## Tried and left

| | result |
| --- | --- |
| A Python that was built with PGO, Debian's 3.11 | Fronts 4.6, 4.2 and 3.9 ms against 4.7, 4.2 and 5.4: nothing beyond the noise. So a front probably waits for memory more than it computes. |
| SipHash with 16 lanes; with a shortcut for ids of one length | 162 and 92 µs for 10,000 ids, against 99. The shortcut slows other ids by a tenth. |
| A sieve of bits before the search for repeated ids | 31 µs for 53, which is 0.5% of a front for 25 lines of C |
| Hashing an object after its parts are joined | 153 µs for 170 |

## Not built

| | why |
| --- | --- |
| Our own TLS records, over the OpenSSL inside `cryptography` | A record's AES takes 2.3 µs there, and 4.5 in OpenSSL 3.0. With the work around it, we estimate 2 to 4% of a cycle, for keys, alerts and flow control in our own code. A Python with a newer OpenSSL gets that free. |
| Reusing the buffers of bodies | The native steps take only about 1.4 times as long in a front as in a loop with warm buffers, and `malloc` is under 2%. |
| XXH3 for the digest in an op record | About 2% of a front, for a new stored form and a second hash at each replay of an old record. |
| Attaches by address | Only a worker that has just read its rows has their addresses, and that read costs more than the look-up that it would spare. The benchmark's workers read nothing. By the profile, a front would save under a tenth. |
| A leaner client | A cycle on TLS takes it 2.8 ms: a quarter to encode pages, a fifth to send them, and the rest spread over four requests. |

## Why a delete takes 150 ms on 13 machines

It makes one commit, but only after its op id has been sought in the archive. A branch and a merge wait likewise, and a write hides that behind its put.
By the code and a few lines of the slow log: about 25 ms while a front gathers op ids, 35 to 50 for the index's answer, and 90 for the commit. This was not traced.

Gathering for 15 ms in place of 50 would take about 50 ms off a cycle, for three times the calls to one loop, which we estimate to cost as much as it gains. Sending the op ids in step with the leader's early round might save nearly as much for few more calls. Neither was tried, since only separate machines can judge them.
