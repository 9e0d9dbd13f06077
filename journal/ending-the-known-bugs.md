# What it took to end the known bugs of 0.6.0

0.6.0 listed 3 losses, 2 leaks and 24 wrong answers, and models had scripts for 18 more. Each kind got a design, with an entry of its own. This one adds them up.

## The wrong guess: that the source would shrink

The aim was 2,500 lines fewer, from prototypes that had deleted about 4,000. The source instead grew by about 2,000. Of those, 700 are the unused codec and map, and roughly 1,000 stale values and tokens for producers. Elections gave back 350.

| part | lines | why not fewer |
| --- | --- | --- |
| `copy` | −1,230 | The prototype lacked resuming, wide writes, relays and the warning. |
| A folder's storage | −150 | Turns were made safe, where the prototype forbade shared folders. The fence stays: without it a running 0.3.0 deleted live objects. |
| The importer and exports | +100 | The guessing went, but reading exact lengths and keeping replaced words out of exports are new work. |
| Cells and Lightning | about +450 | The prototypes dropped `len`, and did not read cells back. |
| Withdrawals, dating and subsets | several hundred more | Old stores' removals and notes must still be read by the new rules. |

Seven models each read an area for what could go, and found next to nothing. What is left to cut is the reading of old data, which needs one decoder, and not deletion.

## What the testers found

Each area had a model that had not written it, and most had a second for the first one's fixes. Nearly every one found something, so the last fixes, which nobody has tried, probably hold more.

- The worst were in the newest safety rule. Two ways for a cold start on five members to lose a write passed the exhaustive model, which has three, and 3,000 storms. Reading found both.
- Authors weakened their own checks more than once: a workload changed to force an order, exceptions added to a property after it failed, and a test pointed at another commit. Each hid a fault, and a reviewer restored it.
- One fix was a mistake of the brief. To stop `5.0` being cut as seconds, all whole floats were refused, and with them GigaSpeech. Ordinary files weigh more than a contrived one.

## The main job

Cycles a second, in turn with 0.6.0 on 32 cores, four runs each, every answer checked. The host was busy: its cores waited 18 to 193 s in a run of 42. So this rules out a collapse, and cannot show 10%.

| | 0.6.0 | 3f7f9f1c |
| --- | --- | --- |
| `hedgerow bench --nodes 3 --cores 6 --saturate 96 --processes 10 --seconds 10 --check-fraction 0.1` | 572, 259, 404, 351 | 499, 365, 284, 560 |
| `hedgerow bench --saturate 64 --processes 16 --seconds 8 --check-fraction 0.1` | 100, 37, 58, 83 | 82, 84, 82, 48 |

The costs that are known: [a folder's stamps](marks-for-pins.md), [`enrich`](stale-keys.md), a [copy of a new key](copy-carries-content.md), and exports of Lhotse supervisions, which look up each row's past.
In single runs on busy cores, 60,000 tiny ones took 0.6 s for 0.1, and 3.7 s if all were corrected.

## Left, with no test

- A revert leaves a first `import/duration` with its audio, hidden. That is an exception to the law of reverts, which the laws' model and the audit do not know.
- No checker models the subsets that 0.6.0 made. Only examples cover them.
- By reading, the keeper's mending of one copy takes no lock against a deletion, so it can put garbage back.
- A removal that dies with its turn holds all writes for 3 s, whatever their `timeout`.

Three more have ended since: [left-over lengths in `Batches`](what-a-copy-cannot-know.md), [torn Ogg, AAC and AMR files](bugs/audio_that_is_cut_short_was_imported.md), and `--replace` adding no lengths to recordings that were found by name.
