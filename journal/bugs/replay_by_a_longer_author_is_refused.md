# A replay by a longer author is refused

**Found by** a model that tested the core.

**Promise.** A resubmitted op id returns the original result, and the author may differ. `InvalidInput` means that nothing was written.

**How it shows.** A merge with a message of 4,080 bytes lands as `ada@gpu1`. Run again on a host with a longer name, under the same op id, it is `InvalidInput`.

**Cause.** `perform` checks the joint length of message and author before it looks for the op record.

**Fix.** The length is refused only if the op id has no record.

**Test.** `tests/client/test_refusals_are_final.py`.
