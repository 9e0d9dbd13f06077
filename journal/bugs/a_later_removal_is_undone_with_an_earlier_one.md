# A later removal was undone with an earlier one

**Found by** a model that tested withdrawals.

**How it showed.** A withdrawn clip came back with no conflict:

- A list was removed by mistake, then a speaker's id on purpose, and the mistake was reverted. It did so too if the id had been restored in between.
- One branch removed a withdrawn id again, while another restored it.
- Release 0.6.0 removed an id that a revert had taken. A merge of only that, and the revert of that revert, passed over it. Its own revert did nothing.

**Cause.** A `remove` that found no row was not stored, or lay beside its cell. A revert asked only whether the id was withdrawn, and not by what.

**Fix.** [Each `remove` is new](../a-withdrawal-is-a-marked-removal.md#each-remove-is-new). Reverts compare sets of withdrawals, and a merge rules on the ids in its source's old notes.

**Tests.** `tests/behaviour/test_withdrawals.py`, and `tests/format/test_stored_withdrawals.py` for the notes.
