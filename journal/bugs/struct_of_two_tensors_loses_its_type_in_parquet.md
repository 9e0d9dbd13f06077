# A tensor of seconds beside another lost its type in Parquet

**Found by** a model that tested the exports. Those of 0.4.0 and 0.5.0 read back in the same way.

**How it showed.** A struct of a float tensor and a tensor of seconds came back with the second as a flat list of milliseconds.

**Cause.** Parquet drops only the second's extension, and the import expected all or none to be gone.

**Fix.** Values are compared without extensions whenever each one that is left is the exported one.

**Cost.** None.

**Tests.** `test_so_does_a_tensor_of_seconds_beside_another` in `tests/corpus/test_export_keeps_meaning.py`.
