# A removal took a later write that arrived as an equal value

**Found by** seed 6007 of `tests/laws/random_histories.py`. 0.5.0 has it too.

**How it showed.** The trunk had a job's x, and then got x anew, by `prefer`, by a revert or by a change to y and back. The job detached x. Another branch then attached x, and was merged.
The job's merge took x with `removed=1`, where the manual promises a `Conflict`. Without the trunk's second x, it was one. Rows went the same way.

**Cause.** The later write is a twin of the first x, which the trunk's second x supersedes. `_loses_late_work` in `engine/rules/merge_rules.py` looked only at the puts that stand, and the second x is older than the removal.
The plain model and the audit's had the same rule, so only the witness saw it.

**Fix.** Where a removal meets a put that stands and has not restored it, the rule asks all of that side's puts of the content, superseded or not. Both models do the same.
A side whose standing puts all restored the removal is not asked, or else a stray rerun would contest a plain replacement of the restored value.

The short cuts for reruns needed no change. They drop a time only where both sides have the same standing put and no removal came between the two writes, and then either time gives the same ruling, also once that put is superseded.
A write that arrives already superseded goes to the rules, which store its time.

**Cost.** No format changes. One more history is refused, as the manual says it should be: a value that was written after the removal, and then put back by a revert or chosen by `prefer`.

**Tests.** `test_a_removal_takes_no_later_work_that_arrived_as_an_equal_value` in `tests/laws/test_laws.py`. The two after it hold merges that must still pass.
`test_a_row_that_a_merge_took_away_is_the_start_of_its_replacement` had relied on the bug to lose its row. It now imports the rival before the removal, and asserts the same.
