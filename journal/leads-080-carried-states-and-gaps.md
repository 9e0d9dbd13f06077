# Testing resumes between epochs, and gaps in audio

A model ran the same programs on the new code and on 0.7.0, with torchdata 0.11 and stores in folders. It found [a loader that cannot resume](bugs/loader_whose_state_is_its_epoch_cannot_resume_at_all.md), and that one bad page keeps out every part of an Ogg file.

## Held

- A part was cut from each of 87 sound files with digital silence. Of 88 files with a block of zeros, 85 were reported and three gave the right part.
- Six loaders resumed exactly on two real ranks, with validation and limits too.

## Seen, with no script

- Under `limit_train_batches`, a stream whose state omits its shuffle buffer is refused at an epoch's end. 0.7.0 resumed it in another order.
- A `StatefulDataLoader` with `shuffle=True` has other orders in the epochs after a resume, if it has a `generator` or is reloaded, as in 0.7.0.
- With persistent workers, a stream that resets its count only at its first row is refused after an epoch's second step.
- Parts are refused of an MP3 with zeros and other bytes between its tag and its first frame, and of MP2 files joined with padding. 0.7.0 cut them.
- A part beyond the first of several joined MP3 files with Xing headers is left out, as in 0.7.0.
- A correction of `path` clears a `start` and `end` that came with `--times ignore`, if it does not give that option too. 0.7.0 kept them. It keeps an outdated `duration` of a whole clip, as 0.7.0 did.

## Not tried

Buckets, sources that change during an import, read errors, spawned workers, and a rank that saves over 3 s after the first once a fit has ended.
