# Rulings on the checks of 0.8.0

A model that had written none of the checks read every line of a checker that was changed or cut since 0.7.0. The first table is of `cdaf0153`, and [later changes](#later-changes) follow. A ruling is by reading, unless it gives a figure.

## Changed checkers

| file | ruling | how |
| --- | --- | --- |
| `audit/cells.py` | As strict | It still demands one answer, and follows the new rules of `undoing.md`: where a restore starts, and when a revert conflicts. A merge that would drop two different values must now conflict. |
| `audit/model.py` | Stricter | It follows a withdrawal's routes, and `prefer` no longer passes a subset's refusal. |
| `audit/reverts.py` | Stricter | Work that a reverted merge brought already undone must be counted. |
| `audit/check.py`, `faults/contents.py` | As strict | They give the model a root's branch. |
| `faults/census.py` | Stricter | It checks even shares. With no argument, `at_risk` is as it was. |
| `faults/trial.py` | Stricter | See T1 and T6. |
| `faults/upheavals.py` | Stricter | It adds zones and rebuilding. The new rebuild check excuses short objects that the store's own records call unpublished. |
| `faults/__main__.py`, `clusters.py`, `nemesis.py`, `record.py`, `report.py`, `README.md` | As strict | Options, a moved condition and text. |
| `tests/faults/test_model_loses_nothing.py` | As strict | An argument changed. |
| `consensus/away_model.py`, `voter_model.py` | As strict | They model the new rule, that only a later seat casts doubt. More cold starts are searched, and the same states are wrong. |
| `consensus/test_voter_model.py` | As strict | Only the search with a broken rule passes a reused term, and it must still reach the loss. |
| `consensus/journal_world.py`, `changing_world.py` | Stricter | No member may drop a committed batch, report a false loss, or forget the voters in a snapshot. |
| `consensus/test_changing_voters.py` | As strict | One planted fault is narrower, and must still be caught. The other now stops the storms before a write is lost, so a new test shows the loss. |
| `consensus/test_away_seats.py`, `test_late_away_marks.py`, `test_journal_simulation.py`, `test_journal_files.py` | As strict | Planted faults follow the rewritten code, and must have the same effects. |
| `laws/witness.py` | Both | Stricter on vanishing values, a restore's start and redone work. Looser: a revert may conflict or not if equal work came again by a merge or revert; an ancestor's merge may conflict where a withdrawal may be renewed; a measured length may outlast a revert. |
| `laws/withdrawn.py` | Both | Stricter: any later sure withdrawal must refuse a revert. Looser: three new kinds of unsure withdrawal, for which either answer passes. The plain model and the audit demand one answer there. In 42 histories around reverted withdrawals, none of 106 merges that met a withdrawal, and none of 353 reverts, was left open by one. |
| `model/plain_model.py`, `test_undoing_against_model.py` | Stricter | A restore has one right row. Before, the store was asked which. |
| `model/test_racing_histories.py` | As strict | It names each commit's branch. |
| `simulation/replica_storm.py`, `replica_world.py`, `world.py`, `test_replicas.py`, `test_seams_of_moves.py`, `test_cut_links.py`, `test_backups.py` | As strict | Methods were split, and stand-ins follow the code. No demand, limit or seed changed. |
| `simulation/test_moves.py`, `test_shared_notes.py`, `test_undoing_races.py` | Stricter | See T2, T5 and T12. |
| `simulation/test_traps_of_moves.py` | Stricter | A move must wait until a loss is accepted, and an expected failure has gone. |
| `simulation/test_slow_planners.py`, `test_slow_processes_of_a_folder.py` | Stricter | Three expected failures have gone. Free memory is now fixed, and another test has little of it. |
| `simulation/test_starvation.py` | Looser, rightly | No rerun could wait, on one seed. Now one that still adds rows may, in under a twentieth of the turns of 20 seeds. The old test passed by luck: over 60 seeds, 54 of 1,754 turns wait in 0.7.0, and 56 of 1,793 now. |
| `simulation/test_cold_starts.py` | As strict, on one order | A collector's look is forced before the import lands, since only then is the part spared. The demands are the same. |
| `docs/reference/promises.md` | Unchanged | |
| `docs/internals/invariants.md` | One line stricter, one narrower | "Durable" is now k + f zones, not a majority. "Only after `Unavailable` may the change still land" now speaks only of ended calls, as `retries.md` did: a running copy of the job may land it. |

The other changed files of those folders only gained lines. Outside them, `test_bench_wire.py` is looser: 85 sends for 80, and 27 round trips for 25. That is [a fix's cost](cost-of-the-fixes-in-080.md#messages).

## The weakened checks of 0.7.0

The labels are those of [the known bugs](known-bugs-of-070.md).

| check | as strict as its promise? | why |
| --- | --- | --- |
| T1, `status` knows what is at risk | Yes | Spoilt objects are no longer exempt, and damage excuses only the objects that it hit. After a stall an unknown `spare_failures` waives the check, but that run has failed already. |
| T2, moves beside a dead machine | Yes | `replace beside the dead` waits for each move. |
| T3, copies against one store | Yes | The manual promises content, not history, and the four properties say that. The promise itself is weaker than 0.6.0's. |
| T4, a copy arrives | Yes, since the changes below | |
| T5, failing seeds | Yes | Seeds 17 and 21 run. Each story of moves still has one seed, and three that once failed. |
| T6, gaps in upheavals | Not wholly | A gap may last 3 s from the last fault, or 13 s if three nodes were hit. Near a `restart all` it has no limit. Lasting damage and mix-ups come only on request. |
| T7, a reader's fast clock | Yes | `test_a_snapshot_by_a_fast_clock_dates_no_later_commit` demands it, as an expected failure. |
| T8, moves pass lost objects | Yes | Both seeds run, and a move now waits for an operator. |
| T9, zones | Not wholly | Zones, rebuilding, even disks and merge p99 are checked, but zones and rebuilding only on request. A run that timed no merge says so. |
| T10, a successor's joining | Yes | One story takes the real steps, and `test_operated_storms.py` gives the real command. |
| T11, marked index | Yes | The manual lets another node stand in after 5 s. The test demands the marks at once before the restarts, and in the end after them. |
| T12, denied reverts | Yes | The simulator judges each denial, with two planted faults. The fault test sends each again, but for those on a reused name. |
| T13, subsets of 0.6.0 | Yes, by examples | `test_stored_subsets.py` holds stored ones, and `test_what_a_client_sees.py` has random histories with subsets that hold no removals. The witness, the model and the audit know none. |
| T14, lengths | Yes | The witness knows them, in `test_laws_on_lengths.py`. The audit's loads measure none. |
| T15, a backup after a collection | Yes, but not as strict as before | The manual promises that only `--verify` reads all, and the test demands exactly the new and collected packs. No test has a collector that wrongly records a commit as gone (D8). |
| T16, a retired disk | Yes | No page promises an empty disk. The rig holds a move until its leavers are empty, so it shows that they drop everything in time, but not before a real move ends. |
| T17, three restored checks | Two confirmed | The forced order is gone from `test_late_stamps.py`, and the property is T4. The test that was pointed at another commit was not found. |

## What the ruling model changed

[Another model ruled](#the-ruling-on-those-changes) on these.

| file | before | now |
| --- | --- | --- |
| `copy_histories.py`, unseen removals | One in any shared pin excused any difference in that cell. | It excuses a conflict or an absence, only in the store that has it, and only from the side that lacks the cell. Another value is never excused. |
| stale cells | Any undone key of a sample excused all its conflicts. | Only that cell, and only if `prefer` does not settle it, as in `undoing.md`. |
| refusals | Any two refusals agreed, and one refusal hid all other cells. | They must name the same cells, and the content is compared after `prefer`. A restored row may bring the keys that it last had there, as in `copying.md`. |
| refused relays | Any refusal with the right words passed. | The work must have come by a copy, which missed each pin that is named, and nothing may be pinned. |
| `test_corpus_after_a_copy.py` | It demanded a known wrong answer. | It demands the right one, as an expected failure. |
| `test_starvation.py` | It cleared a proposal's `rests_on_history`. | It leaves that alone. |
| `test_backups.py` | A story that failed as it began would hang. | It reports. |

A refusal for a reverted merge still hides that trial's cells, since it names none.
The stricter property found [a second effect of an open bug](bugs/sample_sent_anew_conflicts_with_an_older_copy.md) at seed 97.
The other seeds up to 130 pass, with 1,113 copies, 30 refused relays and 1,914 pairs of merges, in which 58 cells were excused.
A first draft also failed at seeds 16, 54, 83 and 84. `copying.md` allows each outcome, so three exceptions were added: a pin that shows a withdrawn sample, a restored row's keys, and an older pin that is sent late.

### The ruling on those changes

A model that wrote none of them compared both sides of the change, by reading.

| change | ruling | how |
| --- | --- | --- |
| Unseen removals | Stricter, but for one case | Another value is never excused. But a removal that only the sender has was an excuse only if the pin showed the sample, and now also if it does not. `copying.md` allows that: a copy carries no removal from before the first copy, or of a sample that came and went between two. |
| Stale cells | Stricter | It is the row of `undoing.md` on subsets, which `prefer` does not settle. |
| Refusals | Stricter | A restored row's keys are excused only beside a conflict on that row, which needs its own excuse, and only with a value that the row had there. `copying.md` says so. A reverted merge hides no more cells than before. |
| Refused relays | Stricter | The old demand stays. Both kinds of gap are in `copying.md`. |
| `test_corpus_after_a_copy.py` | As strict | Only the wrong answer was given up. The sender's answer stayed a plain demand. |
| `test_starvation.py`, `test_backups.py` | As strict | No demand, limit or seed changed, and a story's error is still raised. |

## Later changes

| file | ruling | how |
| --- | --- | --- |
| `faults/census.py`, `trial.py`, `pace.py`, `upheavals.py`, `inquest.py` and their tests | Stricter | See T1, T6, T9 and T12. |
| `faults/injections.py` | Narrower | A node is paused while its log is damaged, so no log is hit in the middle of a write. |
| `replica_rig.py`, `test_repair.py`, `test_restored_names.py` | As in T16 | That a move does not end early is checked before the rig holds it. |
| `tests/conftest.py` | Looser | Leftover tasks are cancelled until they end, so a task that misses its cancellation no longer hangs a test. `test_lost_cancellations.py` looks for those in keepers. |
| `test_copy_carries_content.py`, `test_corpus_after_a_copy.py`, `test_links_keep_bytes.py` | Stricter | Wrong answers and expected failures gave way to right answers. |
| `test_enrich_past_dead_links.py` | Stricter | Two real workers must fill every sample, where one with a false count only had to leave. |
| `test_proofs_of_place.py` | As strict | An expected failure went, but its case is still refused: a loader that always gives another row cannot be told from a changed subset. A test now demands that refusal, and that random draws resume. |
| `test_lightning_loaders.py` | As strict | One loader must now resume exactly, and is still refused with a checkpoint that lacks our record. |
| `test_status_of_links.py`, `test_nodes.py`, `test_vigil.py`, `test_enrich_goes_on.py`, `test_torch_ranks.py` | As strict | No demand was cut. |

## The last changes

A model that wrote none of them read each, and ran the old form of most changed tests on the new code. Six of those 32 cases failed, and each has a row.

| change | ruling | how |
| --- | --- | --- |
| `test_states_across_epochs.py`, in `b627f246` | Was looser, and is restored | The old test was right. Its constant state was replaced by one that changes, which hid [a wrong resume](bugs/state_that_never_changes_repeats_an_epoch.md). Both are now tested. |
| `test_copy_back.py`, a second withdrawal | Looser in one demand | It wanted a clean merge, as one store gives, and now wants a `Conflict` that `prefer` settles. `copying.md` allows that. It still demands that the sample goes, now from both stores. The old demand has since come back, as an expected failure. |
| `test_parted_journals.py`, a power cut | Stricter | The old test put the note back by hand, so no fix could pass it. `test_power_cuts.py` drops only what the real code has not synced, at 12 instants. |
| `test_who_a_node_is.py` | As strict | The old test left out the question that a supervisor now asks. A copied folder must still be refused. |
| `test_corpus_respelt_parts.py` | As strict | The old row lacked the `import/duration` that 0.6.0 attaches. A store that 0.6.0 made was refused the change, as is due. |
| `test_earlier_releases.py` | As strict | The old store was at revision 0, but 0.3.0 commits as it makes one. The old process's write must now fail or be kept. The case without shared locks is still an expected failure. |
| `test_last_copies.py` | As strict | Its old damage is now mended: the move ends, and the last machine has the right bytes. The new damage cannot be, and the demand is the same. |
| `test_moved_data.py` | As strict | A plain deletion now heals where the other nodes keep everything. Each kind of move must still be refused. |
| `faults/clips.py` | As strict, by reading | The last reads first repeat a trunk's creation under its op id, as the load does. A trunk that was lost would come back without its confirmed rows. |
| `test_cli_outages.py` | As strict | Python raises Ctrl-C only in the main thread. |
| `tests/rules/search.py`, in `15c78d14` and `3129ec6b` | As strict | The rule needs another argument. No law changed. |
| `test_folder_mix_ups.py`, in `5494323e` | As strict | The refusal and its advice are the same. Each case demands one cause. |
| `test_operated_storms.py`, in `1fff4133` | As strict | Only the search for a planted fault skips a storm that moved nothing, and it must still catch the fault within 20 seeds. |
| The other tests that changed from `667260e5` to `a63b7ae7` | As strict or stricter | Expected failures became demands, tests moved, or cases were added. |

A model that tested the imports, and wrote none of them, ruled on the changes after `a63b7ae7`. It ran the old form of the one test that lost lines.

| change | ruling | how |
| --- | --- | --- |
| `test_export_of_edited_supervisions.py`, in `41b9d8d4` | Looser in one demand | A text that was changed and changed back had to be exported, and must now be left out and named. The old test was right, and fails. The refusal is the price of [keeping redacted words out](bugs/unrelated_correction_undoes_a_cuts_redaction.md), and is among the README's known issues. The old demand has since come back, as an expected failure. |
| `simulated_sources.py` | Stricter | It knows no other bucket than its own. Answering for any had hidden [a failed import](bugs/folder_of_parquet_in_a_bucket_cannot_be_imported.md). |
| The five other files | Stricter | They only gained cases. |

Another model, which wrote none of them, ruled on the changes after `650b8453`.

| change | ruling | how |
| --- | --- | --- |
| [The model's branches of one name](bugs/model_took_two_branches_of_one_name_for_one.md) | As strict | The checker was wrong by `undoing.md`, law 2 and `format.md`. It now allows only the `Conflict`, with that cell. The new test covers the model, and not how `faults/contents.py` feeds it. |
| The other tests | As strict | They gained cases and expected failures. |
