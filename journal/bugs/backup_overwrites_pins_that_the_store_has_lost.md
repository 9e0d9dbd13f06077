# `backup` overwrote the only copy of pins and merges that the store had lost

**Found by** a model that tested the operator's tools.

**How it showed.** The store went back to before a merge and a pin. A run at once was refused, but one after 33 more stamps succeeded.

**Cause.** The refusal rested on stamps, epochs and the log. A store that went back catches up on the first two, and merges and pins write no segment.

**Fix.** A run refuses unless the store has each of the backup's op records, byte for byte, in its refs or its archive (`backup/operations.py`).
Segments of the archive that both logs name are not read. It tests before it touches the folder, and again for the instant that it publishes.

**Cost.** A run reads the segments of the archive from around the time of the last run. A store that 0.5.0 made [forget op ids](gc_beside_a_round_forgets_op_ids.md) is refused by a backup that still has them.

**Test.** `test_the_only_copy_of_a_pin_is_left_untouched` in `tests/simulation/test_backups_after_losses.py`.
