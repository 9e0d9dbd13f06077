# The changed checks of 0.9.0, and an attempt to break three rules

A model that wrote none of it read each changed promise and fault test against 0.8.0's. It then tried to break the rules for [a cut's words](doubtful-cuts.md), [copies](a-copy-refuses-what-it-cannot-carry.md) and [time](one-seal.md).

## Are the checks as strict?

| file | change | verdict |
| --- | --- | --- |
| `promises.md` | Three exceptions to promises 1, 4 and 9. | Weaker, but only in the three cases that no system can tell from a fault. Founders that serve an old store break 4 and 9 as well as 1, so naming all three is honest. |
| `invariants.md`, `audit/`, `tests/{faults,laws}` | None, or new tests. | As strict. |
| `test_undoing_against_model.py` | A copy that would leave an undo behind is repeated as stored. | Changed as the rule demands. It also checks that the refusal changed no ref. |
| `faults/mix_ups.py` | Empty nodes also lose the new `founded`. | As strict. Otherwise that file would refuse first, and hide the guard under test. |
| `test_changing_voters.py` | An expected failure now tests what does hold. | Stricter than a failure. It checks the later voters' history throughout, and that the stale leader stops. It cannot check the founders'. |
| `test_late_stamps.py`, `test_coded_objects.py`, `test_handing_over_runs.py` | More assertions and cases. | Stricter. |
| `test_wrong_clocks.py` | Two answers are now refusals, the disk's clock has gone, and two expected failures pass. | Changed as the rule demands. One input was lost: a fast poller and a right one, and then a slow writer. It is restored, in both orders. |

A second reader, who had written none of them, checked the tests that the remedies below changed.

| file | change | verdict |
| --- | --- | --- |
| `test_wrong_clocks.py` | Answers under a stamp far ahead are refusals, and a backup answers in a quiet spell. | The behaviour is right: a fast clock before a commit looks the same as a slow one for it, and a seeded test now says exactly when to refuse. Two inputs were lost, each commit's own time and the time just before the first disputed one. Both are restored. |
| `test_late_stamps.py` | Clocks a year off replace a shortened `LEAP`, which has gone. | Stricter: the old cases stay. |
| `test_dates_of_landings.py` | A dead process's notice after a removal that landed. | Stricter: the old cases stay. |
| `test_filled_disk.py` | An expected failure passes, also after a restart. | Stricter. |
| `test_traps_of_moves.py` | A private method has moved. | As strict: it writes the same notes. |
| `test_copy_of_an_undone_removal.py` | A sample that was left out became a conflict. | Stricter, but the behaviour was still wrong elsewhere. That reader made it a refusal, so the new tests await another. |

A third reader took every other removed or changed line of the tests. No skip or expected failure was added to an old test.

| file | change | verdict |
| --- | --- | --- |
| `enrich/` | Four tests of deaths now pass `overlap=False`, and new ones allow two batches. | **Looser, as the default is:** a death repeats two batches, where 0.8.0 promised one. The changelog says so. Deaths around a commit, and that of another node, now run with overlap too. |
| `test_moving_shares.py` | A planted early answer is caught by a story of its own, since the storm's seed 0 no longer meets it. | **Was looser:** nothing showed that the storm could catch it. Seeds 1 to 5 do, and one is now a test. |
| `test_new_machines.py` | After a failed copy, only the newcomer's answers were checked. | **Was looser.** All shards are checked again. The test of paths went with the call that read them. |
| `test_spares.py` | Deleted with the spares. | `test_stored_runs.py` keeps its limits, and its expected failure passes. The case of a full disk was **lost**, and is restored. Damage is in `test_new_machines.py`. |
| `copy_histories.py`, `test_copy_of_an_undone_removal.py` | The oracle allows the refusal for a reverted merge. | As the rule demands. It checks the cause from the sender's history, and that no ref changed. None of ten old seeds met it. |
| `test_holders.py` | Claims ride on questions, and the beat is held at its old 50 ms. | As strict. Squeezing has its own file. At the longest beat, 100 ms, a front no longer leaves a holder that is 200 ms slow, and nothing tests that beat. |
| `test_key_map.py` | Views must be exact. The count of sorted rows has gone. | Stricter for answers. Sorting is in C, and nothing tests that a scan sorts few pages. |
| `test_lasting_faults.py` | The collector's new rest is shortened for the old cases. | As strict: they meet the old timing, and a new case has the rest. |
| `test_words_of_cuts.py` | `custom` is a repeat in any row. | Stricter. |
| `test_{states,light_requests,rebuilding_copies,starved_leaders,gathering}.py`, `test_runs.py`, `refs_rig.py` | More cases, and ballast that does not compress. | Stricter. |
| The rest | Names that moved, and the rigs' new parts. | As strict. Each planted fault is still the same fault. |

That reader also read stored runs, the archive's share, read plans, puts in rounds and most of the new C, and garbled 1.3 million light pages. One fault showed.
If a fragment's *key* was damaged on its way, the holder refused a key that no put knew, and the put counted the fragment as stored. Such a call now fails whole, as in 0.8.0.

## What broke

| find | cause | remedy |
| --- | --- | --- |
| A poller missed commits on a cluster if its clock was ahead, by however little. | The seal went by the store's clock, and the next `since` by the poller's. | The seal is the later of the two. As for `at`, the call waits up to 30 s for that time, and is refused beyond. |
| Replaced words left in `custom` if they had been bytes, a struct or JSON, or their column had left the schema. | A row's past gave only some types, and was compared only in today's columns. | Every type and all four columns are compared. |
| So they did after an edit of `supervisions` that are no list of Lhotse's. | Only Lhotse's fields were compared. | Any change of such a column is an edit. |
| A refused first copy shut 0.8.0 out of the receiver. | It made an empty branch, which raised the format. | It writes nothing. |
| A withdrawn sample came back by a plain merge, in 0.8.0 too. The laptop had merged the lab's pin, reverted that merge, and sent its work back. | In one store that is a conflict. The copy turned it into a restore. | A copy does not build on a withdrawal that ended by the revert of a merge which the earlier pin lacks. |

The poller was confirmed on a real node: with a clock 1 s fast, 0.8.0's client missed 3 commits of 3, and this one none.
The withdrawal was seed 5040 of `copy_histories.py`, one of 82 new ones. Histories that revert more merges then failed for 7 seeds of 114, and 5040 still did, as did later ones:

| fault | cause | remedy |
| --- | --- | --- |
| The receiver left the sample out, where the sender has a conflict. | An older base still brought its first row, which gives way to the withdrawal. | The copy removes that row and writes it anew. Moving it, or an equal rerun, does not count as a write against the receiver's own removal. |
| Its values conflicted with older pins. | The base that lost the sample stood for all older ones. | It no longer does. |
| A plain merge kept a value that the sender had replaced. | Another base already showed the pin's value, which passed for the work of an earlier run. | That value is written again over the replaced one. |
| A withdrawn sample came back by a plain merge, if a pin with the merge had been sent before its revert. | Only that pin was asked whether the revert spoke for it. | Every shared pin is asked. A merge into the pin that has the merge then conflicts needlessly. |

Of 82 further seeds, 4 still differ from the oracle, each by a conflict that only one store raises. In an earlier one, a relay is refused for a pin that the oracle does not expect, and in another a restored row has a key that only the receiver had.
Of 91 more, `RevertedMerges` with the seeds 11012 and 11021 is still wrong: the sender has a conflict, and the receiver brings the sample back, or leaves it out.
So the remedies for withdrawals were deleted, and [such a copy is refused](a-copy-refuses-what-it-cannot-carry.md#reverted-merges).

The other two are limits that the manual states. In seed 10054, the relay did pass a store that lacked the pin, though not last, which is all that the oracle asks.
In 10074, `prefer` restored a row with the keys that it last had in the receiver. The oracle allows that only if one store alone has the conflict.

Two other remedies for the poller were rejected. Sealing at once by the client's clock would let any reader have `at` refused on a cluster for a year. Moving `since` back by the difference would give other callers commits that they did not ask for.

## What held

Seeded random histories, on folders:

| histories | oracle | faults |
| --- | --- | --- |
| 997, with clocks up to a year off either way: 22,006 answers about a time | A time has one answer, a poller sees every commit, and a commit has its writer's date. | 0 |
| 402, in three stores, with corrections, reverts, merges, subsets and relays: 3,568 exports and 169 copies without `--as-stored` | A row that leaves has one version of its words. | 0 |
| 638, with equal reruns, subsets and copied removals | A plain merge takes no cell of which the remover lacked a write. | 0 |
| 233, with corrections in two stores and `enrich` in one: 498 copies | No value leaves that store with other inputs than its own. | 0 |

Stores and copies that 0.8.0 wrote leaked nothing, nor did exports that were imported again and corrected. Each command and line of code in 0.8.0's examples is still in the manual.

## Left as it is

- Under a stamp over 30 days ahead, recorded clocks still answer `at`, where the rule alone would refuse. No such answer changed.
- `--as-stored` for doubtful cuts also lets a later copy leave an undo behind. The command prints that, but a program must read the pin's message.

## The checks that changed with sharing, upgrades and the last speed work

This is a model's review, by one that wrote none of the changes. It read every changed line of an existing test or checker since `cfa36bd5`.
No file was deleted, no seed changed, and no skip or expected failure was added to an old test. Paths are under `tests/`, but for the first five.

| file | change | verdict |
| --- | --- | --- |
| `.ci/run` | It installs Chromium, Ray and `promtool`. | Stricter: their tests are not skipped. |
| `faults/README.md` | It describes the upgrade. | No check. |
| `faults/clusters.py` | A node may start with another environment. | As strict: the default is the old one. |
| `faults/provenance.py` | A name moved. | As strict. |
| `faults/trial.py` | The upgrade's four new kinds of fault may make gaps of 1 s. | As strict: the old kinds keep their limits. |
| `README.md` | One line. | No check. |
| `backup/test_wholeness.py` | A new pack that is parsed in memory counts as read. | Changed with the design, which no longer reads it back. The sets are still exact, and `--verify` must still read every file. |
| `behaviour/test_one_time_for_a_commit.py` | The small limit also goes to the module that split off. | As strict. |
| `bench/test_bench_figures.py` | Each node's reading has its own time. | Stricter: the figures stay, and a node that is left out must be named. |
| `client/admin/test_copy_costs.py` | The spy moved. | As strict: it must still see a diff. |
| `client/reading/test_queries.py` | The display's clip grew from 10 KB to 2 MiB, since one of up to 1 MiB now gets a player. | **Looser, as the feature is:** a display reads small clips. It was looser than that needs. The clip is now 1 MiB and a byte, and the old one is back in the check of escaping. |
| `cluster/front/test_access_table.py` | The new requests. | Stricter: no old row changed. |
| `cluster/front/test_metrics_reports.py`, `cluster/node/test_status.py` | Counts are by token too. | Stricter: the numbers stay, and the label must be right. |
| `cluster/front/test_tls.py`, `index/test_unions.py`, `simulation/plan_world.py` | A name or a signature moved. | As strict. |
| `cluster/journal/test_vigil.py` | The stand-in for the list of tokens. | As strict. |
| `cluster/node/test_index_status.py` | The rig answers a new call, with 0 for the old cases. | Stricter by one case. |
| `docs/before/queries.md` | More columns for the manual's examples. | As strict. |
| `engine/reading/test_shared_filters.py` | It finds the question's folder by name, since a column's statistics now lie beside it. | As strict: there must be one question, the same parts are mended, and three folders stay. |
| `format/spec_reader.py` | It reads shelves and counting pages. | Stricter: it checks their sums and padding. |
| `format/test_scattered.py` | Entries come in stretches. | Stricter: the same oracle, and more cases. |
| `format/test_stored_names.py` | `where_text`, `sources` and `function` are not hashed. | The exemption is right. They change no cell, the filter itself is hashed, and a rerun from another path must replay. But it **was looser,** since it held for those names in any operation. Each is now exempt only in its own. |
| `fuzz/test_fuzzed_filters.py` | It asks the filters for a function's arity, since `bucket` is not Arrow's. | As strict. A new function shifts what a seed draws. |
| `fuzz/test_fuzzed_requests.py`, `fuzz/test_wrong_arguments.py` | The new calls. | Stricter. |
| `index/index_world.py`, `index/test_new_machines.py` | The rigs answer the call that holds up repair, and give a copier its slots. | As strict. |
| `index/test_stored_runs.py` | Emptied holders share the slots, where they took turns. Their test has 30 times the ids, and 10 s in place of 17. | **Was looser:** it lost the slow objects, the stuck download, and the check that holders catch up. All are restored with the old workload and limits, and pass: 0.6 and 1.1 s against 3, and 8.4 s against 17. Only the order of turns has gone. |
| `live_tests.txt` | Five new entries. | As strict: none is an old test. |
| `model/test_subsets_against_model.py` | Small shapes lower the limit for a small subset. | As strict: without that they would miss the old route. |
| `model/test_undoing_against_model.py` | **The oracle changed:** a branch that is made again is another line. Small limits reach two more modules. | As strict. That is the format's rule, in 0.8.0 too, whose engine also disagreed with the old oracle. It still allows one answer. |
| `simulation/test_collections_level_off.py` | The spy moved down to the read of packs. | As strict: it sees all that it saw, and the counts stay. |
| `simulation/test_tally.py` | Names moved, and a new test. | Stricter. The planted faults are the same. |
| `simulation/test_undoing_races.py` | A second planted fault. | Stricter. |
| `simulation/world.py` | Small sizes for shelves, compaction and spilled names. | Stricter: small histories reach those. No old size changed, but a seed's history may. |
| `bench/test_bench_lean.py`, `cluster/front/test_deputy.py`, `cluster/front/test_gathering.py`, `cluster/front/test_read_plans.py`, `cluster/journal/test_filled_disk.py`, `compatibility/test_old_clients.py`, `corpus/test_links.py`, `engine/reading/test_bundles.py`, `enrich/test_enrich.py`, `format/test_light_pages.py`, `format/test_stored_fixture.py` | Only new tests, and their imports. | Stricter. |
| `behaviour/test_undoing_asks_revisions.py`, `index/test_archive_share.py`, `index/test_holders.py`, `index/test_moving_shares.py`, `simulation/test_flaky_log.py`, `simulation/test_haste.py`, `simulation/test_reads_from_holders.py`, `simulation/test_refills.py`, `simulation/test_rounds_of_puts.py` | Only new tests, and their imports. | Stricter. |

That reader also did each task of sharing a store from the manual alone, on a folder and on three nodes, and Ray's on a folder and one node.
With a token that lacked the right, it then asked for a restricted corpus by name, commit id, short id, op id, pickle, page, another token's read plan and forged pieces of an open commit, and by most of those again after a restore. Nothing leaked.

| find | remedy |
| --- | --- |
| A restricted ref that had a clip stored could never merge a ref that linked to it. The refusal advised `link absorb`, and came again after that. | A link that is safely absorbed passes. |
| A restricted branch that starts from an open one hides none of that one's commits, even once it is deleted, since all tokens see its head. `--reads ldc` also opens a later `ldc2/`. | The manual says so. |

## A later reading

Another model, which wrote none of the changes, read what had changed after the rulings above.

| file | ruling |
| --- | --- |
| `simulation/replica_world.py`, `simulation/test_replicas.py`, `simulation/test_starvation.py` | As strict. |
| `format/test_stored_names.py` | The three fields of lineage are exempt on purpose, so that reruns keep their identity. |
| `client/reading/test_queries.py` | **Was looser:** it no longer bounded the bytes that a display moves for a small payload. A player now needs that clip, so the bound is back as one reading of it. |
| The fix of `suppressed` in `engine/notes/known_reverts.py` | It found no wrong answer in it by reading. |

## The checks that changed with summands, one score for peers and the joins of modules

This is a model's review, by one that wrote none of the changes. It covers every existing test, rig and checker that changed since `f01673ac`.
No test was deleted, no seed changed, and no skip or expected failure was added. `audit/` and `.ci/` did not change. Paths are under `tests/`, but for the first three.

| file | change | verdict |
| --- | --- | --- |
| `.importlinter` | Five exemptions have gone, and a contract is new. | Stricter. |
| `src/hedgerow/bench/lean.py`, `src/hedgerow/bench/lean_calls.py` | Lean workers leave a node that says it is busy, as the client does. | As strict: their limits and checks of answers stay. It does change which nodes take a benchmark's load. |
| `faults/later_release.py`, `scripts/get-etcd` | An import, and a path in a comment. | As strict. |
| `simulation/test_reads_from_holders.py` | A dead holder's ranges are summed, where they were relayed. The paused holder must have a first piece. | **Was looser,** in two ways. A healthy read and one after a move could take the new detour unnoticed, and may not now. The choice among all holders is back, with its old seed, beside the narrower one. The relay has a test of its own. |
| `simulation/plan_world.py` | It sums the summands before it compares the bytes. | As strict for plain ranges. A summand is checked once all of its range have come, and may never be bare. |
| `fuzz/test_fuzzed_requests.py` | New requests took the places of `NameCells` and `KeptOut`. | **Was looser:** nodes still serve those two to clients of 0.8.0. They are fuzzed again. A longer list shifts what a seed draws. |
| `behaviour/test_usage.py` | It measures the refs in every order. | Stricter: the old figures stay, and no order of hashes can hide a fault. |
| `behaviour/test_large_payloads.py`, `client/test_failed_calls.py`, `simulation/test_uploads.py` | A folder's engine is lent the chunks. Tests of failed parts turn that off. | As strict: the old cases meet the old route, and races and crashes also meet the new one. |
| `client/reading/test_queries.py` | More cases, and a bound on a display's bytes. | Stricter. |
| `cluster/node/test_founding.py` | A permit from 100 hours ahead no longer counts. | Changed as the rule demands, which refuses more. One from 23 hours ahead still counts. Since a join, its read-only disk also refuses the supervisor's mark, which is a harsher fault. |
| `cluster/replicas/test_peer_calls.py` | It notes slow calls itself, since the method that did had no other caller. | As strict: the limits stay. One failed call with no credit left stands for twenty alike. |
| `cluster/front/test_access_table.py` | The new requests, beside the old ones. | Stricter. |
| `cluster/front/test_tls.py`, `cluster/replicas/test_redials.py`, `bench/test_bench_lean.py`, `index/test_new_machines.py`, `simulation/test_handing_over_runs.py` | Signatures changed, and some tests are new. | As strict. |
| `index/index_world.py`, `simulation/replica_world.py` | They order and avoid peers by the real code. | Stricter: a stand-in has gone, and the 10 s stay. |
| `behaviour/test_withdrawals.py`, `engine/reading/test_cell_names.py`, `format/test_stored_withdrawals.py`, `simulation/test_steps_of_a_copy.py` | They ask the new requests. | As strict. `compatibility/test_old_requests.py` holds each old request to its new one. |
| `compatibility/versions/0.9.0.txt` | New requests and fields, and a longer request for a range. | As strict: that version is unreleased, and clients of 0.8.0 ask for no ranges. |
| `format/test_stored_fixture.py` | The fixture of format 6 has a complete lineage. | Stricter: earlier ones must give what they gave. |
| `format/test_stored_cluster.py`, `format/test_stored_shelves.py` | A stored cluster may have one node, and a helper moved. | As strict, with one new test. |
| `simulation/test_rounds.py` | A hop's time may be drawn, for a new test. | As strict: the old tests keep the fixed time. |
| `simulation/test_peaks_of_writes.py` | This review seeded its objects, whose names decided where they lay. | That was needless, since the simulator seeds `os.urandom`, and it shifts the later draws. Its limits stay. |
| `behaviour/test_curating.py`, `client/http/test_dividing_chunks.py`, `client/http/test_nodes.py`, `client/test_pickles.py`, `cluster/journal/test_starved_leaders.py`, `cluster/node/test_who_a_node_is.py`, `corpus/test_corpus_faulty_sources.py`, `corpus/test_moved_clips.py`, `corpus/test_text_in_the_place_of_audio.py` | Only new tests, and their imports. | Stricter. |
| `engine/data/test_local_pages.py`, `engine/reading/test_skipping.py`, `format/test_specification.py`, `index/test_stored_runs.py`, `simulation/test_cut_links.py`, `storage/test_codec.py` | Only new tests, and their imports. | Stricter. |
| All others | Imports and names moved with the joins. `test_vigil.py` is now `test_suspend_detector.py`, and `test_haste.py` is `test_repair_throttle.py`. | As strict. |

The smaller joins were read line by line. For the large one, a script compared the tokens of 226 files without their imports, and found only names and the words of comments. The benchmark's definitions are the same but for one name.
That reading missed one accident: the join had renamed a script that `client/test_plain_errors.py` and `enrich/test_enrich_goes_on.py` write. Both are as they were again, and a comparison of all string literals found no other.
Another script listed, for about 700 patched names, the functions that read each before and after. A join can widen a patch or leave it without a reader.
The joins widened two: that in `test_founding.py`, and the tiny chunks of `corpus/test_republished_corpora.py`, which now reach one more reader. The patch of `parts.find` in `simulation/test_resumed_checks.py` lost a reader, which the writer that it holds up never reaches.

One fault is older than these changes, and is left. With other seeds than the suite's, `moves` in `test_reads_from_holders.py` finds a relayed range after the move: seed 4 of 6 at `f01673ac`, and seed 2 of 4 since. The bytes are right, and the cause was not sought.

### Two tests that each failed once

These were ruled on by reading alone.

| file | change | verdict |
| --- | --- | --- |
| `enrich/test_enrich_results.py` | The test of overlap fixes the thread's CPU time at 0, and a new one makes `fn` compute. | The old test was wrong: it needed `fn` to take under 5 ms of CPU. As strict: its assertions stay, and both sides of the rule are now tested. |
| `simulation/test_operated_storms.py` | The search for a planted fault passes over any failed assertion, and not only the storm's other complaints. | As strict for its purpose: the same complaint must come within the same 20 seeds, and storms without a planted fault keep every check. But it **tolerates more,** and so hides the failure that led to it. |

That failure is **not explained.** After the last collection, living machines still held two deleted objects of the first epoch. That check is about garbage, and not about loss. The checks of the data that follow it did not run.
The planted fault skips a roll call, and nothing shows that it caused this. The objects may have come back on a machine that was off when they were deleted. So it may be a real leak, and a storm without a planted fault could fail alike.

A seed does not fix a storm's history. The clocks, the keeper's CPU time and the random draws are simulated. These are not, and none was confirmed as the cause:

- The order of sets of names, since `PYTHONHASHSEED` is not set, and of sets of machines, which hash by address.
- The times of real files, which the listing of a log reads.
- What earlier tests of the process left in modules, such as the measured pace.

The author then tried to replay it. By its log the failure was seed 1, whose last event is a dead machine that returns and takes its share again. In 41 more runs of that seed, 21 passed and 20 gave the expected complaint, so it never recurred.
Two values of `PYTHONHASHSEED` gave the same history, and seeding `random` did not explain the difference. A guess that the collector's patrol had skipped that epoch by lot found no support: in the runs that we watched it took every old epoch.
A copy that lands after its deletion would look like this, and a later patrol should free it. That is not shown.
