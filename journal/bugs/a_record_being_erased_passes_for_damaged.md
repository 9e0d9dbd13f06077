# A record that is being erased passes for damaged

**Fixed.** A retirement on real nodes logged up to 120 warnings of "restored the copy of", which looked like fragments dropped too soon.

A trace of every drop and every note showed otherwise. In all 23 cases of one run, the scrub had read a record that a drop had zeroed, and that the index still listed.
The keeper made the dropped fragment again, and the mover dropped it again within 7 s. Nothing was uncovered.

A reader that finds a damaged record now waits for any erasure to end, and looks again. The simulator could not show this, since it runs no threads.
Its storms now check coverage after every acknowledgement, removal, new map and declaration of wholeness, and not only four times a second.
