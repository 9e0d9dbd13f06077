# The erasure code: ISA-L, from pyeclib's wheel

**Problem.** Whole copies on a majority take seven times the audio's size on 13 machines. With f the largest minority, f pieces and f of parity survive the same failures on twice.
That needs a codec in which any k fragments decode, a range decodes alone, and a fragment does not depend on how many are stored. It must free the GIL, and `pip install .` must bring it.

**Measured.** GB of object a second, encoding/decoding with every piece lost. One core of an AMD EPYC with GFNI, by CPU time, median of three runs of 0.15 s. The machine was busy with other work, so trust only large ratios.

| | 2+2, 32 KiB | 512 KiB | 4 MiB | 7+7, 32 KiB | 512 KiB | 4 MiB | 15+15, 32 KiB | 512 KiB | 4 MiB | frees the GIL |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| pyeclib 1.8, its own calls | 6.2/6.4 | 0.5/1.0 | 0.4/0.8 | 4.3/3.4 | 9.1/9.1 | 5.0/4.7 | 2.6/1.3 | 6.2/4.7 | 5.1/4.7 | no |
| zfec 1.6 | 1.1/1.0 | 1.0/0.9 | 0.9/1.0 | 0.3/0.3 | 0.3/0.3 | 0.3/0.3 | 0.1/0.1 | 0.1/0.1 | 0.1/0.1 | yes |
| reed-solomon-leopard 0.2 | 8.9/0.1 | 13/1.5 | 11/2.2 | 4.7/0.2 | 6.3/1.2 | 5.3/0.9 | 3.7/0.2 | 5.5/1.1 | 5.0/1.2 | no |
| a prototype's AVX2 kernel, 51 lines | 2.3/2.4 | 13/13 | 16/17 | 1.1/1.1 | 4.4/5.3 | 5.7/7.0 | 0.7/0.8 | 2.7/2.8 | 2.1/3.0 | yes |
| its portable path, which ARM would take | 0.4/0.5 | 0.5/0.5 | 0.5/0.3 | 0.1/0.1 | 0.2/0.2 | 0.1/0.2 | 0.1/0.1 | 0.1/0.1 | 0.1/0.1 | yes |
| **pyeclib's ISA-L, through `codec.py`** | 3.4/3.5 | 26/20 | 33/36 | 2.5/2.6 | 15/12 | 16/17 | 1.4/1.6 | 9.1/9.4 | 10/9.4 | yes |

At 32 KiB the call from Python is the cost, 10 to 23 µs. No put pays it, since such an object is copied. Decoding a clip of 128 kB from seven fragments takes 45 µs, and a new choice of 15 fragments 76 µs for its tables.
Four threads encoded 26 to 28 GB/s, against 17 for one. Through pyeclib's calls they did no more than one.
Those calls ran at 0.4 GB/s in some processes and 5 in others. We suspect page faults in its buffers, and did not look.

| option | why not, or why |
| --- | --- |
| pyeclib's calls | They hold the GIL, and decode only whole fragments with their own header. A range would need forged headers, or a header for each stripe. |
| zfec | About 40 to 80 times slower at 4 MiB, and under the GPL. |
| leopard | It holds the GIL, and decodes small ranges slowly. |
| A kernel of our own | It is a half to a fifth as quick at 4 MiB, and has no fast path for ARM. Its one gain is no dependency. |
| The system's ISA-L | pip cannot install it. The `isal` package has only its compression. |
| **The ISA-L in pyeclib's wheel, by ctypes** | Chosen. It takes four functions of ISA-L's public interface. |

Both are under BSD licences. The wheel is 0.5 MB, and there are ones for x86-64 and for aarch64. The latter exports the same functions, with NEON and SVE kernels. We read its symbols, and did not run it.

**The price.** That the wheel has `libisal` is no promise of pyeclib's, so the version is held to 1.8. A pyeclib built from source has none, and the first use says so.
The stored bytes do not depend on it: the docstring defines them, and a test computes them in plain Python.

**Cauchy,** because ISA-L's Vandermonde matrix failed 36 of the 6,435 choices of 8 from 15 in an earlier trial. Tests decode every choice of any k from 15, and samples up to 31 and from 256.

**Wrong guesses.** A first probe said that ISA-L's encoding held the GIL, probably because its 20 calls ended before the other thread was scheduled. A second gave 0.6 GB/s, because the probe kept every result, and paid for fresh memory.
