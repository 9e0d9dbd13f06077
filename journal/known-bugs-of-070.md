# The known bugs of 0.7.0

Models that had written none of the code listed these, under the labels below. Another that wrote none of the fixes made this table, from the tests and the accounts in [`bugs/`](bugs).

| state | meaning |
| --- | --- |
| Fixed | The named test shows it. |
| Allowed | The manual of 0.7.0 said so already, on the named page. |
| Impossible | No fix can exist, for the linked or stated reason. |
| Open | It is in [the README](../docs/reference/known-issues.md). |
| Not seen | It was tried on real nodes, and did not show. |
| Later | It is speed or a feature. |
| Not tried | Nobody has tried to repeat it on this code, so it is not settled. |

† marks an expected failure. The entries T are checks, on which [a third model ruled](rulings-on-checks.md).

## The list

| | bug | state | evidence |
| --- | --- | --- | --- |
| F1 | Emptied index holders stop the store | Fixed in part | `test_spares.py`. With [spare runs](spare-runs.md) it serves after 23 s, and not 65, of which 17 are the start. `check` found 250,270 objects whole. A million, and 13 machines, were not tried. See H5. |
| F2 | A supervision's omitted field is lost | Fixed | `test_a_supervision_keeps_what_it_omits` |
| F3 | Stale founders answer | As D1 | |
| F4 | Replacing six of 15 nodes is slow | Fixed in part | The dialling is fixed: `test_redials.py`. With seed 811 the move ended in time. [Two runs of 480 s](faults-while-machines-change.md#the-runs-of-080) failed the new limit on the p99 of merges on overloaded cores, and one on its own cores had 0.08 s. A million objects were not tried. |
| F5 | Journals' loops are held | Fixed | The cause was [handshakes](unreleased/bugs/handshakes_held_the_journals_loop.md): `test_crowd_of_dials.py`. A run of seed 811 had no hold. |
| F6 | A death costs two batches | Fixed | `test_fn_gets_a_batch_only_once_the_last_is_committed`. The test that failed is unchanged. |
| F7 | The founder's test fails at 10 ticks | Fixed | It runs at 10 and 30, but at 10 its message comes sooner. The late one is in `test_a_founder_that_has_started_a_stale_journal_stops_for_good_at_one_word_from_a_later_voter`. |
| V1 | Any exception deletes a keeper's catalog | Fixed | `test_a_keeper_that_runs_out_of_descriptors_keeps_its_catalog` |
| V2 | One object blocks a keeper's feed | Fixed | `test_an_object_that_a_disk_refuses_holds_up_no_later_one_of_the_feed` |
| V3 | A member goes on after an exception | Fixed | `test_a_member_that_raises_ends_its_process` |
| D1 | Old voters start a stale store | Fixed in part | Fixed once a later node is heard: `test_parted_journals.py`. The rest is [impossible](ancestry-of-journals.md#what-cannot-be-known): `test_founders_that_are_put_back_whole_and_hear_only_each_other_start_no_stale_journal`†. |
| D2 | A backup misses the links of earlier commits | Fixed | `test_a_backup_counts_the_links_of_earlier_commits` |
| D3 | `replace` and `retire` give up last copies | Fixed | `test_last_copies.py`, and on real nodes `test_held_moves.py` |
| D4 | A copied removal takes equal work | Fixed in part | `test_a_copied_removal_conflicts_with_equal_work_that_its_sender_never_saw`. [Open](bugs/copied_removal_takes_a_later_restore.md) for a rerun that left no later time: `test_and_with_a_rerun_that_was_merged_as_unchanged`† |
| D5 | A cluster misses a lost pin, branch or delete | Fixed | `test_a_pin_leaves_a_mark_before_it_is_confirmed`, `test_journals_that_lack_only_a_branch_are_noticed`, and after a power cut `test_power_cuts.py`. It [costs a sync](marks-for-pins.md#in-a-cluster). |
| D6 | Clones of a running machine share a mount | Not tried | It needs virtual machines. `storage.md` excluded it. |
| D7 | 0.3.0 on another host deletes audio | Fixed in part | `test_the_first_write_stops_a_collector_of_0_3_0_that_sees_no_change_to_the_refs`. [Open](bugs/idle_process_of_030_deletes_audio_that_050_wrote.md) if the hosts share no locks, and after a write by 0.4.0 to 0.7.0: `test_so_does_one_on_another_host_which_shares_no_memory_with_it`†. |
| D8 | A backup trusts the collector about old history | Allowed | `backup.md`: a run reads back what is new or collected, and `--verify` all. It takes a collector that errs, which was not tried. |
| D9 | One file of a backup holds many objects | Allowed | `backup.md`, likewise. The next run mends it: `test_a_file_that_is_removed_is_made_again`. |
| D10 | Linked audio dies with its source | Impossible | A link holds no bytes. `promises.md` said so, and `link absorb` stores them. |
| D11 | No storm changes machines of one zone in mid-move | Fixed | `test_operated_storms.py` |
| D12 | The model of voters is unfinished | Fixed in part | [Its searches](changing-voters.md) with two members away have ended, with no wrong state. It still lacks races within an election. |
| D13 | No real NFS or Lustre | Not tried | The tests still use FUSE. |
| W1 | A dead machine's objects are called absent | Fixed | `test_nothing_is_absent_until_the_dead_machine_is_back` |
| W2 | A revert ends a twin removal | Fixed | `test_anothers_withdrawal.py`, `test_overtaken_reverts.py`, `test_stored_notes_are_renewed.py` |
| W3 | An older branch's detaches never arrive | Fixed in part | They are now named, with status 1: `test_so_is_a_detach_that_cannot_be_carried`. `copying.md` allowed that they stay, and that corrections conflict. |
| W4 | A revert takes the lengths of 0.6.0 | Fixed | `test_a_revert_leaves_the_lengths_that_the_importer_attached_and_no_others` |
| W5 | Floats in another unit are cut as seconds | Allowed | `corpus-formats.md`: numbers with a point are seconds, unless a name or `--times` says otherwise. |
| W6 | A copy carries only the net effect | Allowed | `copying.md`. To say more would [send an id that no pin shows](what-a-late-copy-cannot-settle.md). |
| W7 | A restored row shows what the sender undid | Fixed | `test_a_detached_value_does_not_return_with_its_row` |
| W8 | Some values are never stale | Allowed | `enrichment.md`, and for moved rows the changelog. Nothing records their inputs. |
| W9 | Damaged audio is imported | Fixed in part | FLAC and Ogg are held to their checksums: `test_corpus_inside_a_clip.py`. `corpus-formats.md` allowed the rest, which [has none](bugs/damage_inside_a_clip_was_imported.md). |
| W10 | A fast reader dates later commits | Fixed in part | Between hosts: `test_a_host_that_is_far_ahead_of_the_disk_seals_nothing`. [Impossible](answers-about-a-time.md#the-disk-as-a-third-clock) with one clock: `test_a_snapshot_by_a_fast_clock_dates_no_later_commit`†. |
| W11 | A commit lands in a span that `log` covered | Fixed in part | Likewise: `test_a_host_that_is_far_behind_the_disk_lands_nothing_in_a_polled_span`, `test_nothing_lands_in_a_span_that_a_fast_clock_has_polled`†. |
| W12 | A measured length returns with its audio | Allowed | `corpus-formats.md`: it is part of that audio. |
| W13 | Two equal additions count as one | Fixed | `test_the_same_count_of_nodes_is_refused_beside_a_running_command_and_resumes_an_interrupted_one`, `test_retiring_a_successor_that_has_not_come_says_what_is_left_to_do` |
| W14 | A rebuild skips a holder that is copying | Fixed | `test_rebuilding_copies.py` |
| W15 | A detach on a subset keeps no other rows' values out | Allowed | `undoing.md`: it takes the values that the branch has. `test_a_detach_keeps_out_just_what_the_branch_had_until_it_is_reverted` |
| W16 | A table changes the times of a clip of 0.6.0 | Fixed in part | `test_the_times_of_a_clip_that_0_6_cut_by_named_columns_change_only_with_its_audio`. A start beside a duration [cannot be known](times-that-nothing-recorded.md): `test_so_does_the_start_of_one_that_0_6_cut_by_a_duration`† |
| W17 | An export overrules an edit of `supervisions` | Fixed in part | `test_an_edit_of_the_supervisions_alone_is_exported`. A copy [misses a text that is changed back](bugs/cuts_later_correction_is_judged_by_an_earlier_edit.md): `test_one_that_goes_back_to_the_edited_words_is_named`† |
| W18 | Lightning obeys a stale `seek` | Fixed in part | `test_a_seek_that_is_left_from_the_last_epoch_is_refused`. The skipped `on_train_epoch_end`, and other versions of Lightning, were not tried. |
| W19 | `unchanged` depends on the order of writes | Allowed | [Each count is true](leads-merges.md) by `concepts.md`: `test_counts_of_raced_merges.py`. |
| W20 | DuckDB cuts nanoseconds | Fixed | `test_a_span_that_duckdb_would_cut_is_refused_to_it_but_not_to_arrow` |
| W21 | `enrich` misses a dead worker's count | Fixed | `test_a_commit_counts_just_if_it_landed_though_its_worker_died` |
| P1, P6 | Rights to links and reads; encryption | Later | |
| P2 | Redacted words travel in a copy's `custom` | Allowed | It repeats. `copying.md`: a copy has the pin's digest. The receiver's export dropped them. |
| P3 | An export keeps words in other columns | Allowed | It repeats. `exporting.md`: other columns go as they are. |
| P4 | A withdrawal cannot reach a side release | Allowed | `copying.md`: it is named. `test_a_withdrawal_that_a_side_release_misses_is_named_until_a_pin_carries_it`. [One that was not](bugs/withdrawal_from_a_third_store_is_lost_unreported.md) is fixed. |
| P5 | A subset of 0.6.0 keeps a withdrawn sample | Fixed | `test_its_merge_takes_the_sample_that_its_source_had_withdrawn` |
| P7 | A plain token fills another team's keys | Allowed | `security.md`: `--producers` prevents it. |
| P8 | Absorbed audio is never freed | Allowed | `linking.md` |
| P9 | Garbage in an old epoch stays for a while | Allowed | `collector.md`. It does go: `test_garbage_that_comes_back_goes_again_with_no_check`. |
| H1 | No move ends beside a dead minority | Fixed | On real nodes: `test_one_of_two_dead_machines_is_replaced_though_the_other_three_have_restarted` |
| H2, H7 | Two of three wait for the third | [Impossible](two-of-three-must-wait.md) | `test_two_of_three_serve_if_one_fails_just_as_another_leaves_or_returns`† |
| H3 | A bulk merge starves while calls are lost | Fixed | `test_flaky_log.py`, and seeds 17 and 21 of `test_no_note_is_lost` |
| H4 | A zone fails with two votes | Fixed | `test_two_zones_of_three_go_on_though_the_third_fails_with_two_votes` |
| H5 | Losing a share's three holders pauses writes | Fixed in part | `test_a_lost_share_is_computed_without_a_read_for_every_write`. A pause of 7.5 s at 2.5 million rows, and 12.1 s at 25 million, is open: `test_writes_go_on_without_the_holders_of_a_share`†. |
| H6 | A move waits for a full disk or a silent machine | Fixed in part | `test_new_machines_relieve_full_disks`, `test_garbage_that_cannot_be_read_is_no_loss_and_is_not_kept`. `repair.md` allowed the wait, and to go on [would lose data](moves-give-nothing-up.md). |
| H8 | An emptied founder waits | Fixed | `test_an_emptied_founder_comes_back_though_its_file_names_no_other_node` |
| H9 | A slow front holds back a branch | Fixed in part | `test_without_the_leaders_front_a_wait_does_not_grow_though_no_node_is_quick`. [Open](bugs/slow_follower_stops_all_merges.md) if it reaches no other: `test_a_slow_process_with_no_deputy_holds_no_write_for_over_three_seconds`†. |
| H10 | So does a slow process of a folder | Fixed in part | `test_the_wait_does_not_grow_for_a_request_with_large_data_either`, `test_nor_does_it_for_other_kinds_of_data`. Open where memory is short: `test_the_wait_for_a_large_errand_does_not_grow_where_memory_is_short`†. |
| H11 | A slow removal holds up every write | Fixed in part | `test_a_slow_removal_holds_up_no_write_that_meets_no_removal`. Open for the others: `test_nor_one_that_meets_the_removal_of_another_row`†. |
| H12 | A paused writer blocks its host | Allowed | `storage.md`: the others end at their timeout. `test_so_does_one_behind_a_paused_writer` |
| H13 | A folder's call outlasts its timeout | Fixed in part | For `TMPDIR`: `test_so_does_a_call_that_hangs_in_another_thread`. Impossible for a page fault that holds the interpreter's lock, since no Python code can then run. |
| H14 | A very deep expression crashes Arrow | [Fixed](bugs/long_arrow_expression_kills_the_callers_process.md) | `test_an_expression_too_deep_for_arrow_to_show_is_refused` |
| H15 | `gc` fails on an ext4 that root filled | Fixed in part | `test_garbage_is_freed_whoever_has_filled_an_ext4`. Open where [nothing can be lent](lent-room.md), or the loan is spent: `test_new_branches_leave_the_room_that_deletes_need`†. |
| H16 | Only one host can collect a full shared disk | Fixed | `test_a_host_without_the_turn_collects_on_a_full_disk_however_large_the_refs` |
| H17 | Other ways for `gc` to lack room | Fixed | Within H15's limits: `test_the_room_is_given_up_under_a_quota` (simulated), `test_so_it_is_while_another_program_takes_all_room_that_is_freed`, `test_many_programs_that_each_store_little_come_to_hold_room` |
| H18 | A host killed in a change of turn stops readers | Fixed in part | `test_passing_turns.py`. They are [still refused](bugs/host_killed_in_a_change_of_turn_stops_readers.md) after a late commit of the old host, since nothing says whether it will count. |
| H19 | A read-only backup is overtaken | [Impossible](bugs/slow_backup_is_overtaken_by_forced_deletes.md) | `test_so_does_one_that_may_not_write_to_the_store`† |
| H20 | Ctrl-C hangs reading ahead | Fixed | `test_ctrl_c.py` |
| H21 | A missing codec fails at first use | Fixed | `test_missing_codec.py`. The ARM wheel was not tried. |
| N1 | Repeated removals store ever more | [Open](a-withdrawal-is-a-marked-removal.md) | `test_removing_the_same_ids_again_stores_no_more_each_time`† |
| N2, N5 to N10, N19 to N22, N24, U13 | Costs | Later | |
| N3, N4 | What is older, and copied second, conflicts | [Impossible](what-a-late-copy-cannot-settle.md) | `test_an_older_pin_that_was_sent_second_leaves_work_on_the_newer_one_alone`†, `test_a_value_that_the_copied_pin_had_replaced_gives_way`† |
| N11 | `copy` refuses a sound relay | Allowed | `copying.md`: it refuses where corrections may have been lost. |
| N12 | A removal counts as earlier than a write just before it | Open | [A race](bugs/detach_that_lands_second_counts_as_first.md) that ends in a `Conflict`: `test_so_does_one_from_a_corrected_row`† |
| N13, N14 | Some times are refused | Allowed | `python-api.md`: an answer about a time never changes. `test_a_reader_that_may_not_write_answers_only_behind_a_later_head_or_a_seal`, `test_a_time_on_which_the_clocks_disagreed_is_refused_and_no_other` |
| N15 | Writes that share a slow disk look hung | Fixed | `test_nor_are_large_writes_that_share_a_slow_disk` |
| N16 | Old undos refuse more | Allowed | `undoing.md` and the changelog list both, with a way out. |
| N17 | Exports of a copy drop doubted fields | Allowed | `exporting.md`: with a note. `test_a_copy_that_names_no_fields_exports_only_the_words_of_its_rows` |
| N18 | Scattered damage is not pieced together | Fixed | `test_the_object_is_pieced_together_and_then_mended`, and on real nodes [a script](bugs/scattered_damage_loses_an_object.md) |
| N23 | Attaching a stale value leaves it stale | Allowed | It repeats. `concepts.md`: a write leaves what is equal. |
| U1 to U3 | An object beyond repair, with seed 811 | Not seen | In [runs of that seed](faults-while-machines-change.md#the-runs-of-080) for 150 and 480 s. Its [likeliest cause](bugs/kept_garbage_passes_for_a_loss.md) is fixed: `test_unreadable_garbage.py`. |
| U4 | 34 objects short, with no word from `status` | Not seen | In those runs, under T1's stricter check. Its own seed, 701, was not run. |
| U5 | Processes took a minute to start | Not tried | With another seed, [a hundred on twelve cores](bugs/a_restart_reads_every_recent_small_write_again.md) stopped merges for about 30 s. |
| U6 | A gap of 27 s in a retirement | Allowed | It repeats, and [that run restarts every node](moves-give-nothing-up.md#the-gap-of-27-s). The 3 s of `promises.md` are for one node's fault. |
| U7 | Orphans outlasted two collections | Not seen | Upheavals with its seeds left none: 701 for 180 s on `0653a9da`, and 702 for 150 s on `df6c081f`, at 8 cycles a second with no audit. Both failed as too slow, on four shared cores: a merge p99 of 1.4 and 3.3 s, and in 702 a gap of 3.05 s. 702 also had [a false alarm](checks-of-the-080-release.md#a-false-alarm-of-the-fault-test). |
| U8 | A rebuild of 25 million rows paused for 24 s | Not tried | With helpers it took 12.1 s. |
| U9 | `Unavailable` for a refusal | Allowed | `retries.md`: so it is if the first try cannot be stopped. `test_barred_tries.py` |
| U10 | An epoch stayed listed | Not seen | The test that showed it passed 141 times of 141 on `0653a9da`, with six nodes of its rig on busy cores. It [did not return](bugs/deleted_objects_leave_their_epoch_listed.md) in 660 deletions before 0.7.0 either. `test_deletions.py` has two races. |
| U11 | `unchanged` 45, and 53 alone | As W19 | |
| U12 | Memory that was not traced | Not tried, in part | Outside its caches, [the engine stays level](notes-that-versions-share.md) over 8,000 detaches. The front and the shard were not traced. |
| T1 | Damage waived the demand on `status` | Fixed | `test_unseen_damage_excuses_only_its_own_object_and_node` |
| T2 | A storm did not wait for its moves | Fixed | "replace beside the dead", in `test_moves.py` |
| T3 | Copies are held to properties, and not to one store | Allowed | `copying.md` promises content, and not history. They differ as D4, W6, N3 and N4 say. With no work in the receiver, each must now give its pin: `test_with_no_work_in_the_receiver_each_copy_merges_and_gives_the_pin`. |
| T4 | Exceptions to a copy's arrival | Fixed | `copy_histories.py` tries every base, and judges cell by cell. That [found a bug](bugs/sample_sent_anew_conflicts_with_an_older_copy.md). |
| T5 | Failing seeds lay outside the defaults | Fixed | They run. Other storms of `test_moves.py` still have one seed each. |
| T6 | Upheavals had no limit on gaps | Fixed in part | `test_upheaval_limits.py`. After a restart of all nodes, only the clients' timeout applies. |
| T7 | A fast clock's test spared `snapshot` | Fixed | The demand is back, as W10's expected failure. |
| T8 | Moves passed what only a given-up machine had | Fixed | `test_an_object_that_only_replaced_machines_could_complete_is_lost_once_an_operator_accepts_that` |
| T9 | Zones, rebuilds, even disks and p99 went unchecked | Fixed in part | [The fault test](../faults/README.md#upheavals) checks them, the first two on request. |
| T10 | Storms skipped a successor's joining | Fixed | T2's storm and `test_operated_storms.py` join as nodes do. |
| T11 | The test of marked holders waits | Allowed | `cluster.md` lets another node stand in after 5 s. |
| T12 | Denied reverts were not replayed or judged | Fixed | `test_a_wrong_answer_about_a_whole_commit_is_caught`, `test_a_denied_revert_is_sent_again_and_judged_anew`. One on a reused name is not sent again. |
| T13 | Undoing across subsets lost its tests | Fixed | `test_undoing_across_subsets.py`, `test_nor_by_a_subset_even_if_it_holds_no_removals_as_under_060` |
| T14 | The models did not know measured lengths | Fixed | `test_laws_on_lengths.py`. The audit's loads measure none. |
| T15 | A backup's test reads fewer packs | Allowed | It is as strict as the promise, and less so than before. See D8. |
| T16 | A retired disk need not be emptied | Fixed | `test_repair.py`, `test_restored_names.py` |
| T17 | Three checks were weakened, and said to be restored | Fixed in part | Two are confirmed. The third was not found. |

## The testers' scripts

All 75 for merges, `enrich`, links, copies, imports and training gave the right answer on `7b0a63ff`, in one run each. They did so again at the end: those for imports and links on `5ae2473d`, and the others on `26158eeb`.

Of the 48 for journals, moves, bounds and waits, 47 ran on `667260e5`, up to five at once on four cores. 41 were right at the first try. The others:

| script | first try | why |
| --- | --- | --- |
| `restart_beside_a_silent_machine_stops_the_store`, `returned_member_and_one_other_are_no_majority` | Wrong | They are H2 and H7. A write took under a second once the silent machine was back, or after `recover --without`. |
| `second_upgrade_after_going_back_never_starts` | Wrong | It goes back as 0.7.0's manual said. It is right once it also puts back `secrets/`, as `upgrading.md` now says. |
| `one_old_disk_makes_a_cold_start_wait_for_the_dead`, `upgrade_keeps_the_five_default_zones_of_seven_machines` | No verdict | The cluster did not become whole in time, on overloaded cores. Each was right in a second run, with less beside it. |
| `objects_of_a_dead_machine_are_called_absent` | No verdict | With three of five machines failed, `check` gave no answer in 200 s. A second run allowed 700 s, and was right: `check` named the silent machine after 73 s. Overload is the likely cause, and is not proved. |

The 48th, `emptied_index_holders_in_a_move_stop_the_store_for_many_minutes`, ran alone on `0653a9da`, and was right: cycles ran again after 22 s, and no row was lost. That proves little, since four cores filled the store with 39,000 writes, where the bug took 174,000.

All 16 for journals ran again on `1cf8de6e`, with two for moves and one for bounds, and were right.

## The bugs of the unreleased work

Their accounts are in [`unreleased/bugs/`](unreleased/bugs). Its open loss and wrong answer are F2 and F3 above.

| bug | in this code | evidence |
| --- | --- | --- |
| `a_move_threw_away_a_damaged_object` | Fixed | `test_the_sound_pages_of_a_damaged_object_outlast_all_its_holders` |
| `a_silent_leaver_took_the_last_sound_fragment` | Fixed | `test_a_silent_machine_is_not_let_go_for_fragments_that_are_merely_listed` |
| `a_late_gift_slipped_behind_the_census` | Fixed | `test_no_gift_for_an_old_layout_counts_once_the_taker_has_listed_its_disk_for_a_new_one` |
| `a_spare_was_whole_without_its_share` | Fixed | `test_a_stand_in_whose_old_disk_had_passed_over_a_copy_fetches_it_again` |
| `object_on_a_dead_machine_is_called_absent` | Fixed | W1 |
| `kept_garbage_passes_for_a_loss` | Fixed | `test_unreadable_garbage.py` |
| `counted-from-the-refs` | Fixed | D2 |
| `retries_throw_away_what_they_read` | Fixed | H3 |
| `a_machine_started_before_it_was_added_never_joins` | Fixed | `test_early_newcomer.py` |
| `merges_starved_beside_a_former_leader` | Fixed | `test_merges_that_wait_beside_a_leader_follow_its_successor` |
| `a_snapshot_held_the_journals_loop` | Fixed | `test_no_step_of_the_loop_goes_through_all_the_rows_of_a_snapshot` |
| `dials_bury_a_successor`, `handshakes_held_the_journals_loop` | Fixed | `test_crowd_of_dials.py` |
| `a_successor_was_flooded_with_handshakes` | Fixed | `test_a_successor_is_seldom_greeted_as_the_machine_that_it_replaced` |
| `a_held_hint_outlived_its_hearer` | Fixed | `test_index_shares.py` |
| `entries_read_ahead_go_stale` | Fixed | `test_a_holder_passes_quickly_over_retries_that_were_collected_after_it_read_the_log` |
| `holders_stay_swamped_after_a_power_cut` | Fixed in part | `test_swamped_holders.py`, and F1 |
| `a_replacement_by_null_has_two_names` | Fixed in part | `test_a_replacement_is_one_revision_whether_or_not_it_is_typed`. Open for reverts and earlier releases: `test_and_one_that_a_revert_makes`†. |
| `waits_meant_for_one_node_were_spent_on_several` | Fixed | `test_no_call_waits_for_more_than_two_nodes_of_a_silent_minority` |
| `sends_crept_up_to_their_limit` | Later | 0.7.0 has it too, for no known reason. [The test's limits were raised](cost-of-the-fixes-in-080.md#messages). |
| `a_relay_dropped_copies_for_unread_fragments` | Absent, and fixed | There are no relays: `test_no_copies_are_dropped_for_fragments_that_an_earlier_try_left`. Its second half was here: `test_every_object_is_covered_again_in_rows_that_are_too_short_for_its_k_and_then_rests`. |
| `container-taken-for-codec` | Absent | There is no web page. [The same mistake in cutting](bugs/a_container_was_taken_for_its_codec.md) is fixed. |
| `a_failure_waited_for_the_list_that_it_held_back`, `a_list_of_pages_took_forty_times_its_size`, `a_new_mark_had_the_time_of_the_first`, `a_sweep_needed_a_temporary_file`, `fronts_that_disagree_on_a_holder`, `native_cache_kept_two_links_for_a_key` | Absent, by reading | The code at fault is not here: lists of merges, pages as sent, marks as hard links, sets that spill, holders that follow in bulk, and the native cache. |

## Other open bugs

| bug | test |
| --- | --- |
| Writes are lost [during a move to another disk](moves-and-deletions.md#writes-during-the-move) | `test_an_object_that_is_confirmed_during_the_move_is_on_the_new_disk`† |
| A node whose folder is deleted may need a restart | `test_a_deleted_folder_is_made_again_though_another_running_node_has_lost_its_own`†. [It cannot rule out a move](moves-and-deletions.md). |
| After all nodes restart, writes wait for helpers that are still starting | `test_after_a_restart_a_write_waits_for_no_machine_but_one_holder`† |
| [A second exchange of addresses](bugs/second_exchange_of_addresses_elects_no_leader.md) elects no leader | `test_and_so_they_may_a_second_time`† |
| An export holds [a word whose redaction was reverted on one side](bugs/redaction_made_again_after_a_revert_is_undone.md) | `test_nor_does_a_correction_of_the_side_whose_redaction_was_reverted`† |
| A cut whose text was changed back is left out of an export | `test_and_it_is_exported`† |
| A second withdrawal that is copied conflicts needlessly | `test_a_second_withdrawal_merges_cleanly_as_in_one_store`† |
| Parts after a damaged page of Ogg are left out | `test_nor_those_well_after_it`† |
| A resumed epoch has another order, in [two cases](leads-080-last-resumes.md#seen-and-left) | None |
| A table of plain Parquet, whose log may be neither listed nor read, [cannot be known](bugs/log_that_could_not_be_listed_was_taken_for_none.md) | `test_a_table_is_refused_though_nothing_above_its_data_may_be_seen`† |
| A change of audio alone, with no sign, [cannot be known](bugs/tar_is_replaced_with_no_sign.md) | `test_nor_does_one_whose_headers_stay_too`† |
| A `seek` whose epoch cannot be read again is believed with a checkpoint of 0.7.0 | `test_a_wrong_seek_in_a_loaders_own_pass_is_refused_with_a_checkpoint_of_0_7`† |
| Several stateful loaders skip rows after an epoch's last step that 0.7.0 saved | `test_several_states_of_0_7_from_an_epochs_last_step_shorten_no_epoch`† |
| From an epoch's last step, [every new rank gets the first one's state](bugs/loader_loses_its_state_between_epochs.md) | `test_from_an_epochs_last_step_no_new_rank_gets_the_first_ones_state`† |
| With no length, [a place in an epoch's first tenth is misjudged](a-loader-proves-its-place.md#between-two-epochs) | `test_a_place_in_the_first_tenth_shortens_no_epoch`† |
| A loader with [an unseeded generator of its own](bugs/loader_that_shuffles_by_chance_cannot_resume_between_epochs.md) is refused between epochs | `test_a_loader_that_shuffles_by_a_generator_of_its_own_keeps_no_cursor`† |

## Checks that are still owed

- `test_a_writer_harms_nothing_wherever_it_is_paused_while_others_take_turns` failed once on an overloaded machine: the woken writer gave no answer and no traceback. A `SIGBUS` from a mapped file on FUSE is a guess.
- `test_a_node_with_the_disk_of_another_store_stands_aside` failed twice under overload on an unfinished tree. [An impatient `up`](bugs/up_gave_up_on_a_member_that_was_starting.md) may have been the cause.

## The scripts of earlier releases' bugs

174 of 182 were right on `a14cd2c6`. Six give no verdict on 0.7.0 either. One showed that whole recordings took gigabytes again, which is fixed. In `a_burst_of_conflicts_holds_the_journal` no loop was held, but there was one election, on overloaded cores. Alone on four cores, on `667260e5`, it was right: no hold, no election, and no cycle over 0.2 s.
