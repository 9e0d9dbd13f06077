# An attempt to break the rules of imports and founding, and the newest features

A model that wrote none of them tried each as a user would, with new inputs. It found seven faults, and each remedy tightens a rule.
The whole attempt took about 40 minutes, shared among the subjects, so **no rule had half an hour to itself**. All ran on two busy cores.

## What broke

| rule | find | remedy |
| --- | --- | --- |
| [New audio comes with its times](new-audio-comes-with-its-times.md) | A Lhotse cut kept its `supervisions`. `export` then wrote one of 3 s in a cut of 1 s, with status 0. It had a guard, a `duration` that differs, which the rule had just made everyone clear. | `supervisions`, `alignment` and `tracks` are among a row's times. |
| The same | A manifest of cuts that omitted an alignment inherited the old audio's. | That line is reported too. |
| [A source shows its version](sources-in-one-version.md) | `--skip '.*'` hid Hudi's log, and `'_*'` Delta Lake's. In a bucket, so did `'*.json'`. Deleted rows were imported. | Only a log's very name skips it, and its skipped files still show it. |
| [Text in the place of audio](text-in-the-place-of-audio.md) | With `--whole-recordings`, bytes that no decoder reads, such as `404: Not Found`, got their row's duration, and so were not named. | A clip is named if its payload has no length. It keeps the stated duration, which samples with no header need. |
| [Founding once](founding-once.md) | By a clock that was behind, a permit of any age counted. One node founded twice. | The clock must be within a day of `init`, either way. A test had asserted the old answer. |
| The same | A permit that was a link out of read-only secrets was deleted, but `founded` was not written. A copy over the target founded again. | Both changes are tried before a founding. |
| `remove(where=)` | It chose its rows at the head that it began from, and landed on a later one. Rows that were imported meanwhile preceded it in the log, passed its filter, and stayed. | It lands only on the head that it read. |

### What the last remedy costs

Three nodes on two busy cores, 200,000 rows, and four writers on the trunk. One run each, so the times are rough.

| | before | after |
| --- | --- | --- |
| Removals whose own commit had rows that pass | 13 of 13 | 0 of 13 |
| The first, of 500 rows | 1.3 s | 1.9 s |
| The twelfth, of 1,800 and 4,200 rows | 2.7 s | 22 s |
| The last, of 100,000 rows | 6.6 s | **60 s** |
| The longest wait of another write, in that one | 1.7 s | **5.3 s** |

The slower run also gave the writers longer, so its trunk had more segments. The old answer fits an order in which the removal came first, but the log shows the other, and a pin of that commit must not hold the speaker whom it withdrew.
A premise on the count of rows would fail as often, and miss an import that a removal balances. A removal on a fork holds up nobody, and the manual says so. Testing only the new segments on a retry was not built.

## What held

| subject | cases | oracle |
| --- | --- | --- |
| Sources | 744 imports of 29 layouts, 686 of them with another edition put in place at one of the files that they open, by overwriting with the old times or by turning a link | `SourceChanged`, or each row's words are its audio's. |
| Tables' logs | 324 of log, file name, option and command | Refused, but for the patterns above and files that are named one by one. |
| Times | 392 corrections, of 14 kinds of row by 24 layouts | No old time stays beside new audio. |
| Text | 3,132 of 27 texts, 29 layouts and four suffixes or options | Reported, or named as of unknown length. |
| Founding | 14 states of the secrets, on a real node that loses its disk | Its log shows one founding. |
| Filters, with `bucket` | 4,731 in 63 random histories, with NaN, nulls, untyped and absent columns, and spans of 128 rows in a third | Plain Python. |
| Statistics | 595 filters on 13 types, with values of other types | The same filter on a full scan. |
| `remove(where=)` and subsets, with no race | 88 and 37 | Plain Python. |
| Reviews | 222, of which 21 had a conflict | The merge's counts, diff, values and conflict. |
| Lineage | 360 exact sets, after concurrent merges, new forks and `gc`; 1,273 others that must hold each key and filter | A model. |
| Compaction | Three stores of 1,000 small writes of nested and widened types | Scans, `take`, `get`, shuffles and filters against a dict. Digests stay, and `gc` leaves no deleted byte in any file. |
| Restrictions | 319 calls without the right, by name, id, short id, op id and pickle | No answer or error has the corpus's words. |
| Usage and quotas | About 25 steps: reruns, shared clips, refusals, `gc`, a store of 0.8.0, a restore and a copy | The bytes that were written. |

## Left as it is

- Secrets on an overlay whose upper layer is lost, or that were read-only and become writable, found again on the first day. That is the fifth kind of [founding-once](founding-once.md), which no node can tell from a first start.
- HTML in UTF-32, or in UTF-16 with no mark, a bare JSON string, and any page under a suffix such as `.mp4` are stored, and named as of unknown length.
- Times inside other nested columns, such as Whisper's `segments`, are stored as given. Nothing here reads them.
- A review with `prefer` that still has a conflict shows no changes. Its docstring now says so.

## The scripts of earlier bugs

They were run on `f01673ac`, before the remedies above, and one showed a new fault: `emptied_successor_takes_itself_for_retired`. Nothing served for 90 s.
The power was cut just as a replacement ended, and the maps on the disks still had the forerunner as *retiring*. The empty node had started first, under that id, and looked for another only once it was absent or retired.
Now it looks whenever a successor has taken its name, and marks no folder meanwhile. The cause comes from the status and from reading, and a test forces that map.

Two others that end with status 1 meet rulings. `wrong_clock_spoils_time_travel` is refused, and `killed_worker_costs_two_batches` costs the two batches that the manual now allows, or one with `overlap=False`.

Of 308 scripts, 289 were right. Nine more are the ones that have no verdict by design, and one meets the refusal of doubtful words. The rest:

| script | result |
| --- | --- |
| `objects_of_a_dead_machine_are_called_absent` | **Not mended.** With one machine of five off and two emptied, `check` gave no answer in 200, 240 and 700 s, on busy cores. 0.8.0 named the silent machine after 181 s, in one run. By reading, each front that the client turns to may begin the 60 s anew. |
| The two with a fast clock | No node started under plain libfaketime. With the `clock_nanosleep` of `faults/clocks.py`, the one that was tried again was right. |
| `enrich_command_gives_up_before_it_splits_a_batch` | It needs three free cores, and timed out on two busy ones. |
| Two of `bounds`, about moves | They outlasted their turn of 240 s. |
