# Changing machines

**Problem.** Up to 0.6.0 a cluster's shape was a file on each node. A change took hand edits and rounds of restarts: 32 of them in one test with seven zones, which ran for 342 s.
Nodes with different files disagreed on where objects lay. Nine entries in [bugs/](bugs/) come from that, and two of them had no fix.

**The first design** kept the file, and guarded it. Each node compared its file with a note of the last, `machines.json`, and a newcomer declined writes until the others knew of it.
We kept that list out of the journal, since a node must decide before it starts, and the worst files leave no journal. The guards grew to 299 lines, and caused four of those bugs.

**Now** [one map](cluster-map.md) lies in the journal, and commands change it. An edit of the file changes no zone or role, so there is nothing to guard but the upgrade itself.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| A founder's id | Drawn in each folder, or its name | Its name. Every founder, and every node of 0.6.0, then computes the same first map with no agreement. A later machine is `NAME+SERIAL`. |
| A lost disk | A new id, or the same | The same. Seats and wholeness already make an empty disk safe, and it needs no operator. |
| A successor at its forerunner's address | Forbid it, or check each connection | Check. Callers give the serial with the secret. Otherwise one disk would answer as two machines, and be counted twice. |
| When a new machine gets its share | When it is recorded, or when it runs | When it runs and is whole. From 3 to 9, a put needs five machines at once, so a mistyped host would stop all writes. To make the command wait instead would defeat `--no-wait`. Hence the state `joining`. |
| How processes follow | Each asks the journal, or the supervisor | The supervisor asks twice a second, and shares the map in memory. Asking the leader was most of what an idle process did. Safety never rests on that: holders refuse an old layout, and the caller then reads afresh. |
| Whose address counts | The map's, or the file's | The file's, for the machines that it lists. If all machines move, the map cannot be read until they have found each other. |
| Refs that go back in time | Take their old map, or put the newer one back | Put it back. The objects did not go back. |
| Which clients learn nodes | All, or those whose URL names several | The latter. One address is how an operator asks one node, and unknown addresses may be tunnels. The news rides in a header, so it costs no call. |

A client sends the newest version that it has seen, and a front whose journal lacks that refuses. So founders that all return on old disks cannot serve a client that knew better. A new client has no such guard.

## Wrong guesses

- We first gave a replacement its share at once, since its forerunner is dead anyway. But a keeper cannot tell such a machine from one that lost its disk, and would rebuild it twice. It now joins like any other.
- We first let any process store the first map at version 1, as it had computed it. Two nodes with different files would then hold different maps of one version. A map from the file now has version 0, and no process touches an object before it has read the stored one.
- Versions alone cannot order maps: a cluster that is wiped and restored starts at 1, and its old clients would refuse it for ever. So each first map draws an `origin`.

## Dead machines

Every voter times each machine's silence, and the leader's acts, so an election does not restart the 30 minutes. One that cannot read the journal forgets its timings, since it may be the one cut off.
f never falls. With three machines nothing is done, since each survivor has a whole copy.

## Measured

One run of `benchmarks/changing_machines.py --rate 30 --audio-mb 300`, with one-core nodes on six cores and one disk of a busy machine. It asks for 30 cycles a second, each with two clips of 128 kB, and got 24 during the moves.
The top rate was not measured, so this may be less than half of it.

| step | seconds | audio at its end, MB | merge p99, and worst, s | `get` p99, and worst, s |
| --- | --- | --- | --- | --- |
| Three nodes | 10 | 385 | 0.04, 0.09 | 0.05, 0.05 |
| Add six | 29 | 567 | 0.16, 0.53 | 0.62, 0.90 |
| Lose four, with their disks | 11 | 648 | 0.09, 0.15 | 0.16, 0.20 |
| Replace them, in turn | 83 | 1,161 | 0.15, 0.36 | 0.48, 0.65 |
| Retire the leader and another | 33 | 1,370 | 0.14, 0.20 | 0.74, 0.87 |

Every clip was read back, `check` found nothing, and no process of the last seven nodes had restarted. They held 408 to 440 MB each, which is 2.17 times the audio.

The tests on real nodes found one deadlock that the simulators had not. Of three machines one died, and the others restarted, so neither was whole. Its replacement's move waited for them, and they for the dead one.
A retiring machine that has been silent for 20 s now counts as empty.

## The commands and their refusals, as of 0.9.0

| key | where | default | meaning |
| --- | --- | --- | --- |
| `keep_zones` | top | on, if you chose the zones | Whether the zones are declared. Otherwise each machine becomes one. `zones` up to 5 is a choice, and so is a member without storage. Five zones or the most that fit, dealt in turn, are none. |

- If `--zones` dealt the zones, `add` picks the smallest.
- On one machine, `replace` keeps the old files in `NAME.replaced-TIME`, on their disk. Delete it afterwards.
- A client whose URL names several nodes learns the new ones. A new client needs one node of its URL to be alive.

| refusal | action |
| --- | --- |
| "would survive 1 failure, and not 2" | Add machines first, or give `--yes`. |
| "may have the only copies" | Start those nodes. If their disks are lost, start them empty, and run `hedgerow check`. |
| "too few running machines would be left" | Start or retire the silent ones first. |
| "no room for the data" | Under a tenth of a disk would be free. Add machines first, or start or replace those that it names. |
| "is running" | `replace` is for dead nodes. Add a machine, and retire this one. |
