# Requests wait for the room of what they read

**Problem.** [A few bytes could ask for gigabytes](bugs/small_requests_that_read_much_exhaust_a_front.md), and what a merge will compare is not known when it is admitted.

| option | verdict |
| --- | --- |
| Fewer seats for merges and look-ups | Not built. It slows the many that read nothing. |
| Each handler sizes its work first | Not built. A merge would be planned twice, and the next handler would forget. |
| A budget that each read takes and gives back | Not built. A merge holds one side while it reads the other, so merges would block each other. |
| **Reads of pages and payloads announce their bytes, and the request moves to a second gate** | 32 look-ups of 110 MiB: 570 MB, from up to 7 GB. 300 merges: 930 MB and 9 s, from over 3 GB. |

A request that outgrows its place gives it back before it waits again, and then goes first among its token's. Shared work, such as filling a cache, announces nothing, since those who hold the room may be waiting for it. Answers and comparisons have a gate each, so a long merge delays no look-up.

**Cost.** A sum for each read, and about four large comparisons at once in a front. Questions, such as filters and diffs, keep only their own gate.

**Left.** A write of 50 million rows takes gigabytes, however few bytes it came in. It is within the limits, and a front runs one at a time.
