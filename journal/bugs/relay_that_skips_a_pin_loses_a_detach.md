# A relay that skips a pin loses a detach

**Found by** a model that sent random pins by mixed ways.

**How it showed.** A store got `v1` directly. A disk got `v2` and `v3`, which detached a key that all earlier pins had, and passed on only `v3`. Its merge kept the key, with no word. A reverted import stayed likewise.

**Cause.** The disk had lost nothing, so its pins noted no lack. The detach was lost on the second leg, since the disk could not know that `v1` was related.

**Fix.** The sender collects what was removed between the copied pins that it skips. It refuses if a copy that it lacks shows such a row or value, and names the pin to pass on first. The receiver is asked only about ids that it shows.
Refusing every skipped correction would have forced people to send data that was taken back.

**Not changed.** By the same way, a replaced row or value is a `Conflict`, and a withdrawal is reported as left behind.

**Test.** `tests/client/admin/test_copy_by_way_of_a_store.py`.
