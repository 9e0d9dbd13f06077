# What testing the journal showed

A model tested the journal's ancestry, and found `bugs/a_checkpoint_forgets_its_ancestry.md`.
That stopped the recorded load in its seventh round, before the final reading.
With the fix, two recorded loads passed: 4,136 calls, in 13 rounds of a change of machines and a fault.
They had no client for pins, and their judge missed a planted loss of one.

## What held

Seven clusters that 0.7.0 had begun to grow from one machine to three were upgraded, and kept their rows: after two
were emptied in turn, with a founder put back that took a stale write, with a dead founder, after a salvage, before a
salvage, and twice with kills during both the growth and the upgrade. None was restarted once it was whole.

## The tests that changed

- Stricter: `journal_world`, `changing_world` and `test_away_seats`.
- As strict: `test_journal_simulation` and `test_late_away_marks`, whose planted bugs follow the code.
- `away_model` and `voter_model` allow more cold starts, as the code does, and keep their invariants.
- `test_voter_model` now searches past a reused term for its planted losses, which it still requires.
- `test_changing_voters` had become looser. Its first storm to fail must again show a loss, and forgotten voters have a story that ends in one.

## Leads

- Storms on the real `Files` found [an empty leader](bugs/outdated_founders_elected_an_empty_one.md).
- A founder's journal from before a growth under 0.7.0 is not called stale unless it ran alone. A test now says so.
- A stale founder that grows [misled the intact nodes](bugs/intact_nodes_served_a_stale_store_that_had_grown.md). One that is salvaged wins, as it should.
- Not tried: upgrades of one machine at a time, of releases before 0.7.0, and while a zone's vote passes.
