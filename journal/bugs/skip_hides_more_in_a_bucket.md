# `--skip` hides more in a bucket than on a disk

**Found by** a model that tested the connectors, as a lead.

**It showed** as other rows for the same command. In a bucket, `--skip segments` gave whole recordings, and `--skip utt2spk` rows with no speaker.

**Cause.** On a disk, `--skip` filters listings, and a reader still opens what goes with its manifest. A bucket's mirror lacked those files altogether.

**Fix.** The mirror notes what was skipped, and fetches it if a reader looks for it by name. The disk's meaning was kept, since audio that a row names is read in spite of `--skip` in both.

**Test.** `tests/corpus/test_skipping_in_a_bucket.py`.
