# Fragments: contiguous pieces, with a checksum in front

**Problem.** A row gives a clip's object, offset and length, and not the object's size. A healthy read should go to one machine with no look-up.
A holder can no longer check what it has against the object's name. And a reader whose decoded range fails its checksum must learn which of k inputs was bad.

`storage/coding/pieces.py` and `fragments.py` specify the form.

## The cut

| option | why not, or why |
| --- | --- |
| Pieces of size / k | The reader must first learn the size. |
| Stripes of a fixed unit | The size is not needed. But with units of 64 KiB every clip of 128 kB lies on two or three machines, and large units leave small objects as copies. Reasoned only. |
| The size in each row | Rows of 0.6.0 lack it, and their parts are to be coded too. |
| **One piece size for nearly full parts** | Chosen. From 7/8 of 4 MiB + 64 KiB up to that, an object is cut as if it were full. Any other costs the reader a wrong guess, to which the holder answers with the header. |

The zeros of short pieces are not stored, so only parity pays for this. At 7+7 an object takes 2.144 times its size at the lower bound, 2.040 at 4.1 MB and 2.002 at 1 MB.
A bound of 3/4 would take 2.33 times, and miss the target of 2.2. Parts of clips over 450 kB may fall below the bound.

| clips in a full part that lie on one machine | k = 2 | 7 | 15 |
| --- | --- | --- | --- |
| 16 kB | 100% | 98% | 95% |
| 128 kB | 97% | 81% | 56% |
| 500 kB | 88% | 25% | 0% |

The piece size is not stored, but follows from the size and k. So a name and a k decide every byte, and two writers of one object cannot make fragments that look alike and do not mix.
With k = 1 an object is stored bare, so the copies of 0.6.0 need no conversion.

## The checksums

For an object of 4.1 MB at 7+7, on the core of [the codec's figures](erasure-codec.md). Parity alone takes 296 µs, and the object's name 520.

| block | parity and all 14 heads, µs | a head, bytes | verifying 128 kB, µs |
| --- | --- | --- | --- |
| 4 KiB | 1,018 | 1,248 | 15 |
| **16 KiB** | 736 | 360 | 10 |
| 64 KiB | 680 | 136 | 10 |

With 64 KiB a clip's read would grow by half. Checksums between the blocks would save a read of the head, but no range would be contiguous on disk, as `Local.place` needs.
A healthy read needs none of them, since its `Span` has a check of its own. Each is seeded by the header and the block's place, so a sound block of another fragment fails.

**We then dropped the blocks, for one checksum of the body.** No reader needed them: if a decoded range fails its check, the holders verify their fragments, as they must anyway for repair.
A header of one size also lets a holder find a range with no arithmetic. The loss: an object with damage in more than f fragments, each in another block, could not be pieced together. 0.8.0 [does it by the code itself](bugs/scattered_damage_loses_an_object.md).

## k

One piece for each 32 KiB, up to the layout's k, and never more than the live zones less f. With f zones or fewer alive, a put is refused.
