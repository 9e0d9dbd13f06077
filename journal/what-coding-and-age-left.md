# What coded objects, the live map and the work on age cost, and left

Eight designs landed side by side. This entry has their joint effect on the main job, what testing found in them, and what is still open. Each design's own gain is in its entry.

## The main job

`hedgerow bench --lean --processes 6 --seconds 6`, saturated, on one machine of 32 cores, in turn with 0.6.0 under the same driver. Each cell has three runs, in order. The code was `f7bc9f7b`.

| | cycles a second, 0.6.0 | now | server CPU, ms, 0.6.0 | now |
| --- | --- | --- | --- | --- |
| 3 nodes of six cores | 555, 744, 772 | 771, 781, 758 | 26.7, 20.7, 19.7 | 21.2, 20.5, 20.9 |
| The same, writes of 100 rows | 2,516, 2,530, 2,438 | 2,364, 2,381, 2,398 | 7.6, 7.6, 7.7 | 8.2, 8.0, 8.0 |
| 13 nodes of two cores | 383, 459, 483 | 565, 572, 554 | 57.9, 43.4, 40.2 | 35.9, 35.3, 35.3 |

On 13 nodes a cycle writes 1.05 MB, where it wrote 3.3. We expected coding and three copies of the index to halve its CPU. They took off a fifth: the index fell from 12.7 ms to 6.9, and the followers from 4.3 to 2.8.
The holders did not gain, at 7.7 ms for 8.5, since a put now calls twelve machines where it called seven. Small writes lost 5%.

## What testing found

A model that had written none of it read each part, and built cases on the real programs. Every part had passed its own simulator, with planted faults. The worst finds, all fixed before any release:

| part | found |
| --- | --- |
| Voters | [Checkpoints did not store them](bugs/voters_of_the_past_came_back.md). The simulator has its own disks, and so could not see that. |
| The mover | [A retiring machine that was cut off counted as empty](bugs/a_retiring_machine_was_taken_for_empty.md). No cut in the storms outlasted the timeout. |
| Puts | [A machine at another's address counted twice](bugs/machine_at_anothers_address_counts_twice.md). |
| Backups | [A deletion reached an older backup through a hard link](bugs/deletion_reaches_through_a_hard_link.md). |
| Views | [Two answers to one look-up were blended](bugs/two_answers_to_one_memo_were_blended.md). |
| Links | [A copy with equal digests sent no audio](bugs/links-taken-for-audio.md). |

So a simulator should use the real files' code, and its faults should outlast every timeout.
A second reader found [two more losses in the mover](bugs/a_move_passed_what_was_not_garbage.md), one of them opened by a first reader's fix, and a third found a move that ended a fragment short. So more may remain there.
The storms' `World.replace` still skips a successor's real way of joining, which hid that last one, and no storm has changed machines that share a zone in the middle of a move.

## Slower than 0.6.0

- **Scans on coded clusters,** by 1.8 to 2.8 times for clips, since no node has the data locally. Clients that read from the holders would remove the extra hop.
- **Look-ups of scattered values in a large index:** 11 to 26 ms for 10,000, where they took 1.7. A cycle costs such a shard 1.3 to 1.6 ms, for 1.0.
- After a stall of 0.1 s, tiny puts go to every spare, since their budget counts only bytes.

## Still grows with age

- The metadata has a key for each 512 segments, and each backup reads them all.
- The first `gc` after a restart or a change of machines lists every epoch. A first backup and a restore hold every name in memory.
- A refill takes 52 µs for each small object, and a move 415.
- With links, `backup` and `check` list every linked row.
- The pause after a share of the index is lost grows with its values, as well as its rows.

## Two seeds that fail

Seeds 17 and 21 of `tests/simulation/test_shared_notes.py`, which are beyond the default ones, never answer one merge in 200 tries while calls are lost and processes crash. It lands once the faults stop, and both histories verify.
In seed 17, over a third of the tries died while the index read the log, and others while `reverted._beginning` read old packs. We have not found what keeps the tries from building on each other.

## Read, and not reproduced

- Two identical `cluster add --nodes` at once count as one. `retire` of a machine whose successor has yet to start cancels only the successor.
- `check`'s rebuild of the index skips a holder that is still copying.
- With declared zones, a zone has two votes while its voter changes, for up to 5 s. A failure then can stop the cluster, but loses nothing.
- If a largest minority loses its disks while one more machine is marked dead, objects that only it has are called absent until it returns.
- A founder with an empty disk waits, if its own cluster file names no other living node.
