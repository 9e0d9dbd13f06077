# What testing the moves and the bounds showed before 0.8.0

A model read these changes and tried them on real processes for half an hour, on a loaded machine. No store was over 250 MB.

## Finds

Both are new since 0.7.0.

- [A machine that dies during a move cannot be replaced](bugs/replace_is_refused_in_the_middle_of_a_move.md).
- [`gc` fails after a restart beside a dead machine](bugs/gc_fails_after_a_restart_beside_a_dead_machine.md).

## What held

| story | runs |
| --- | --- |
| Two of five are replaced while a third has unseen damage. The move holds and names the loss, and a rerun accepts nothing. | 2 |
| Then the manual's way to bring the old folders back returns every clip, also those written meanwhile. | 1 |
| Or `accept-loss` ends the move, and as many clips are lost as it named. | 1 |
| A store that an earlier release wrote and collected is upgraded. Two nodes are replaced in turn, the second beside writes, forced deletes and `gc`. The roll call raises no false alarm. | 2 |
| A fourth machine is added to three full ones, with and without declared zones. The move ends, and every clip reads. | 2 |
| Every index is deleted beside a dead machine. Writes and a backup work. | 1 |
| 21 merges, reruns and look-ups of 40 MB each run at once on one node. None hangs at the gates. | 1 |

No changed test of these parts is less strict than before. `test_a_part_that_is_spared_does_not_pass_for_unpublished` keeps its assertions, but now stubs `_unpublished`, so it covers less.

## Leads

- In two replacements, `status` briefly said that disks with ample room "take no more". A mover counts a machine whose call failed among those without room. [Fixed](bugs/status_calls_a_disk_full_after_a_failed_call.md).
- By reading: on large disks that are over nine tenths full, a successor with an equal disk is never admitted.
- `retire` records the retirement, and only later that the machine is given up. If it was already called dead, the move may end in between, with no roll call. [Fixed](bugs/retire_gives_up_a_machine_too_late.md).
- Other code that waits for `Absent` gets `Unavailable` while a machine may have last copies: `old/dating.py`, `history/merged.py`, `collect/counts.py`, and a backup beside forced deletes.
- Not tried: slow or failing disks, a lack of inodes, a bucket, a replacement after a restore, an upgrade during a move, and a saturating load.
