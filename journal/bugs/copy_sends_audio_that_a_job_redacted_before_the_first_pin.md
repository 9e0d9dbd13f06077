# `copy` sends audio that a job redacted before the first pin (open)

**Found by** a model that tested the [refusal to send old payloads](undone_revert_sends_audio_from_before_the_first_pin.md). The leak is older than that refusal.

**How it shows.** A branch imports a clip and redacts it. A pin of the trunk is copied, the branch is merged, and a second pin is copied. The receiver can read the first audio.

**Cause.** A copy repeats the writes that the earlier pin's history lacks, however old they are. So this is the [open leak](later_pin_sends_withdrawn_audio.md) of audio that was replaced between two pins. The guide had read as if time decided.

**No fix was tried.** Only clocks tell this case from that one, whose two fixes were undone: one refused ordinary work, and one lost imports.

**Test.** The expected failure `test_no_audio_travels_that_the_pin_lacks`, with "an older job merged later", in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
