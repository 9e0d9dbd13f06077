# A snapshot held the journal's loop

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed. A [busy fault run](../faults-in-a-busy-cluster.md) (seed 9051) failed, because two members that came back with empty disks logged holds of 0.17 and 0.29 s. No answer was wrong, and neither was yet a voter.

A snapshot travels in pages, so that no loop stalls. But its receiver gathered them in a dict, and made the map from that in one step. Its files counted as damaged, so it then took every row out of the map again, to write them. The usual fault load never has enough keys to show it.

Now each page goes into a map as it arrives. A copy of a map shares its pages, so the member takes one copy, and its disk's thread reads the other. That also deleted the second way of cutting rows into pieces.

| three real members with 500,000 keys, one emptied three times | longest hold | until it voted |
| --- | --- | --- |
| before | 1.25, 1.39, 0.63 s | 7.0, 6.8, 4.9 s |
| after | 0.03 s each | 5.3, 5.0, 5.0 s |

The two ran side by side on a busy machine. `tests/cluster/journal/test_holds.py` counts the rows that the loop handles.
