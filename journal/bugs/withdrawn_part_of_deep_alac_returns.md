# A withdrawn part of deep ALAC returns

**Found by** a model that tested undoing and imports.

**Promise.** A withdrawn clip stays out, also under another path.

**How it shows.** 0.7.0 cuts a part of 32-bit ALAC, and it is removed. A manifest in the folder above then adds it again, with status 0. Release 0.7.0 keeps it out.

**Cause.** 0.7.0 stored 16 bits. The cut `by_seek`, which is meant to recognise its bytes, now reads all 32.

**Fix.** The cut that recognises earlier releases' rows keeps 16 bits of these codecs, as they did.
