# Fixes from the unreleased work

## The problem

`experiments/unreleased.patch` holds speed work on 0.7.0, and beside it fixes of bugs that 0.7.0 also had. 0.8.0 [went through the 28 accounts](known-bugs-of-070.md#the-bugs-of-the-unreleased-work) in `unreleased/bugs/`. But one fix, of two processes that share a draft file, was named only in passing in another entry, so there might be more.

## The method

Reading the entries alone would miss a fix that nobody wrote down. So we also applied the patch to its commit, and compared three trees: 0.7.0, the patched one, and 0.8.0.

1. We listed the tests that only the patched tree has, and ran those that need none of its features against 0.8.0.
2. We listed the 56 tests that the patch changes and 0.8.0 does not. By their added lines, they follow its refactoring or features.
3. We read most of its changes to importing, the merge rules, drafting, consensus, collection, backups and repair. We did not read those to the C modules, the index's holders, the fronts or the object logs, which are the speed work itself.

**We found no loss.** One answer was wrong, in a merge's counts.

## The candidates

| candidate | in 0.8.0 | verdict |
| --- | --- | --- |
| The 28 accounts in `unreleased/bugs/` | Fixed, or absent | As 0.8.0 judged them, which we did not repeat. Two are fixed only in part, and lose nothing: swamped holders, and replacements by null. |
| Two commits of a subset's branch, merged again in turn, count again | Yes: a repeat gave `unchanged=1`, and even `suppressed=1`, for 0. The rows were right. | **Ported.** A line's note leads to the one before it. `test_nor_does_any_commit_of_its_branch_once_another_was_merged` |
| Two `blobs` processes share `repair/drops/new` | Yes, on nodes of eight cores or more. One order failed, and was given again. No wrong fragment could go, since an order's name has the checksum of its keys. | **Ported,** and a failed draft is now deleted. `test_two_processes_can_leave_orders_at_once` |
| A put waits for a hung disk, though another zone has a healthy stand-in | Yes | **Written anew** for today's writer, also where that zone's owner is already known to be down. `test_a_hung_disk_does_not_keep_another_zone_from_its_stand_in` |
| After an outage, a put bears a hung disk far longer, since each refusal counted as 5 s | Yes | **Ported.** `test_earlier_refusals_do_not_make_a_put_wait_longer_for_a_hung_disk` |
| A folder that is refused with `WrongStore` is closed without the lock against forks | Yes, by reading | Left to the work on folders: `refs.close()` in place of `disconnect()`. |
| A seat from a stale journal helps to elect a voter that lacks a write | No | Its test passes. 0.8.0's ancestry took the place of that fix. |
| A zone has two votes while another has none | No | The same code is here. |
| A correction clears a field that its line omits | No | The same code is here. |
| Parking and reverts fail where an absence cannot be proved | No | The same code is here. |
| A lost look at a lease fails a resubmission; a cancelled one never ends | No | Their tests pass. |
| The puts of a writer that is cut off never fail | No | Its test passes. |
| An archived op id with other than ASCII is missed; matches of a divided probe lose their queries | No | Their tests pass. |
| Seed 820003 of `test_the_engine_rules_as_the_rules_do` | It fails: a revert is refused for a later withdrawal. | The patch calls that the test's error, and changes only the test. Not ported. |
| `status` does not name a silent machine that may have a last copy | Yes, by reading | Not ported. It is a missing hint. |

These cost only time, and are left for work on speed. The first two were seen here, and the rest were not tried.

- A catching-up index reads again the claims that lay beyond a failed read.
- A front keeps guessing the head of a branch that other fronts write: 32 segments for 23.
- Leaders resign on machines that are merely busy.
- A stand-in bundles what the first bundler is bundling.
- In the index: small runs get no guide, a spare table is freed too soon, and the filter of twins fills up.
- A collector's round waits for the index.

## A wrong guess

We expected losses among the mover's bugs, whose accounts say "never released" though 0.7.0 had that code. 0.8.0 had already ported them all. What it missed had no file in `bugs/`: two lines of a changelog, a table added to an old account, and one line in a list.
