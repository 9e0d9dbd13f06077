# Leads from the last test of imports

A model that tested the imports saw these, and wrote no script for them.

- Two labels that are 1 apart still cannot be corrected in whole clips of 1 s that name one `source`, such as `tape.wav`. 0.7.0 allowed it.
- A part that gets a new path and no times keeps its old `start` and `end` if the correcting table lies in another folder than the first. `was_cut` looks for the old relative path beside the new table. 0.7.0 keeps them too.
- A folder of 0.3.0 that no later release has written takes no write through a mount while a reader of this release has it open on the server's own disk. The message says to end that program.

It did not try a bucket that gives no ETags or refuses some listings.
