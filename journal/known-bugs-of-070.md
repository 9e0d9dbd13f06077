# The known bugs of 0.7.0

Models that had written none of the code listed these, under the labels below. The list is not settled yet: "not tried" means just that. Each fix's file in [`bugs/`](bugs) names its test.

## The list

| entries | state |
| --- | --- |
| F2, a supervision's omitted field | Fixed: `test_corpus_omitted_fields.py`. |
| F3, D1, stale founders | Fixed where any later node is heard: `test_parted_journals.py`. The rest is [impossible](ancestry-of-journals.md), and has an expected failure. |
| F6, a death costs two batches | Fixed: [no deposits](no-deposits.md). |
| F7, the founder's test | It passes at 10 ticks and at 30. At 10 its message now comes sooner, and another test has the late one. |
| F1, H5, a lost index share | The store now recovers alone, and lost nothing in five runs. But it took 98 s on four cores, and no `check` of a million objects has ended. Open, with an expected failure. |
| F4, dead machines are dialled | Fixed: `test_redials.py`. The run on 15 nodes was not tried. |
| V1, V2; V3 | Fixed: `test_room_for_moves.py`; `test_failing_members.py`. |
| D2, links of earlier commits | Fixed: `test_links.py`. |
| D3, T8, W1, H1, T2, T10, moves beside dead machines | Fixed: `test_last_copies.py`, `test_held_moves.py`. H1 only in the simulator. |
| D5, a lost pin | Fixed for pins and protections. A lost branch or delete may still go unnoticed. |
| W2, twin removals | Fixed: `test_anothers_withdrawal.py`. A race, and a note of 0.6.0, are open with expected failures. |
| W20; H3; H4; H20 | Fixed: `test_exact_or_refused.py`; `test_flaky_log.py`, with T5's seeds; `test_changing_voters.py`; `test_ctrl_c.py`. |
| W9, W13, W18, H6, H8, H10, H17, T1 | Fixed in part. W13 and H8 have no test. |
| H2, H7 | [Impossible](two-of-three-must-wait.md). |
| W3, W4, W10, W11, H9, H14, H15, H19, N1, N3, N4 | Open, with expected failures. No fix was tried. |
| H11, H16, H18 | Open, with no test. No fix was tried. |
| W5, W12, W15, W19 | Allowed by the promises on times, lengths, subsets and counts, by reading. |
| U1 to U4 | The likeliest cause, [kept garbage](bugs/kept_garbage_passes_for_a_loss.md), is fixed. That is unproved, and seed 811 was not run. |
| U6 | Explained: that run restarts every node during the retirement. |
| N2, N5 to N10, N19 to N22, N24, U13, P1, P6 | Speed or features, and so left for later. |
| D12 | The search did not finish. |
| F5, D4, D6 to D11, D13, W6 to W8, W14, W16, W17, W21, P2 to P5, P7 to P9, H12, H13, H21, N11 to N18, N23, U5, U7 to U12, T3, T4, T6, T7, T9, T11 to T17 | Not tried. |

## The bugs of the unreleased work

Their accounts are in [`unreleased/bugs/`](unreleased/bugs). Its open loss and wrong answer are F2 and F3 above.

| bugs | in this code |
| --- | --- |
| `a_move_threw_away_a_damaged_object`, `a_silent_leaver_took_the_last_sound_fragment`, `a_late_gift_slipped_behind_the_census`, `a_spare_was_whole_without_its_share` | Fixed: `test_seams_of_moves.py`. |
| `object_on_a_dead_machine_is_called_absent`, `kept_garbage_passes_for_a_loss`, `counted-from-the-refs`, `retries_throw_away_what_they_read` | Fixed, as W1, U1's likely cause, D2 and H3. |
| `a_machine_started_before_it_was_added_never_joins`, `merges_starved_beside_a_former_leader`, `a_snapshot_held_the_journals_loop` | Fixed, with tests. |
| `dials_bury_a_successor`, `a_successor_was_flooded_with_handshakes`, `a_held_hint_outlived_its_hearer`, `entries_read_ahead_go_stale` | Fixed, with their tests. |
| `container-taken-for-codec` | Its page is not here. The same mistake in cutting is fixed: `test_parts_against_decoding.py`. |
| `holders_stay_swamped_after_a_power_cut` | F1. |
| `a_replacement_by_null_has_two_names` | Open, with an expected failure. Its fix there made other merges conflict. |
| `a_relay_dropped_copies_for_unread_fragments` | Absent: its test passes on 0.7.0. |
| `a_sweep_needed_a_temporary_file`, `a_new_mark_had_the_time_of_the_first`, `native_cache_kept_two_links_for_a_key`, `a_failure_waited_for_the_list_that_it_held_back` | Absent, by reading: the code at fault is not here. |
| `a_list_of_pages_took_forty_times_its_size`, `fronts_that_disagree_on_a_holder`, `handshakes_held_the_journals_loop` | Not run. Their accounts blame unreleased code. |
| `sends_crept_up_to_their_limit` | 0.7.0 has it too: see [the costs](cost-of-the-fixes-in-080.md#messages). |
| `waits_meant_for_one_node_were_spent_on_several` | Not tried. It costs only time. |

## Checks that are still owed

- The storms of moves have no cache, no full disks and not the real guard. None checks that calls and bytes stay bounded.
- `test_hosts.py::test_a_writer_harms_nothing_wherever_it_is_paused_while_others_take_turns[mounted-a local disk]` failed once on an overloaded machine: the woken writer gave no answer and no traceback. A `SIGBUS` from a mapped file on FUSE is a guess.
- `test_a_node_with_the_disk_of_another_store_stands_aside` failed twice under overload on an unfinished tree, and not since.
- Beside the first, `test_a_store_that_went_back_and_lost_nothing_is_backed_up_whole[True-parked]` took 601 s and passed, where it takes one. Probably a leftover `DataLoader` was collected while the clock was frozen, as two later hangs showed. `tests/conftest.py` now prevents that. A simulation can swallow pytest's timeout, and a failed story of backups hangs.
- A reviewing model found these looser: `laws/witness.py` and `withdrawn.py`, which accept either answer where a withdrawal may be renewed; WMA's length in `test_corpus_cut_short.py`; one story of `test_corpus_after_a_copy.py`; the planted faults of `test_changing_voters.py`; and the reach of `test_cold_starts.py` and `replica_rig.py`. So are `test_starvation.py` and `test_bench_wire.py`.
- `containers.py` stays, for truncation and AMR. The script for a second upgrade after going back must restore `secrets/` too.
