# A checkpoint forgets its ancestry

A model that tested the journal found this with a recorded load. Release 0.7.0 does not have it.

A cluster must survive the failure of any minority. One machine grew to three, and one of them was emptied and healed.
After a restart of all, the store did not start. In the recorded load, each member said that it waited for an operator,
since its journal and another's each had commits that the other lacked.

`Files._load_checkpoint` did not give the chain the ancestry that it had read. So a member that started from a
checkpoint later than a change of voters had a lineage of its own. The simulator's disks do not use that code.

**Fixed.** The script is `scripts/a_checkpoint_forgets_its_ancestry.py`.
