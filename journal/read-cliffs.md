# Tiny writes, and columns that are not read

Reads that were 10 to 300 times slower than the same data in a plainer shape. The figures are from a folder on a busy shared
machine. `python -m benchmarks.read_targets` repeats them.

## A shuffle beside a wide key, or 10,000 keys

The default buffer is sized by all of a pin's columns, so that the order does not depend on those read. A key of 240,000 floats made
it 256 rows, and each buffer was a request: 22 s for a million rows of two columns, against 0.2 s. Sizing the buffer by the columns
read would change the order, so we did not. Instead as many buffers as fit are planned and read as one, and deliver what they did before.
It now takes 0.8 to 1.0 times the plain shuffle. Shards of a store that 0.3.0 wrote hashed the same in both releases.

Blocks are still two rows long there. On a pin far larger than a buffer, each block costs a page, which only another order could avoid.

With 10,000 keys the time (8 s) was in sampling the sizes: 16 requests for every column. A type of fixed size needs no read,
and the other columns now come in one request. That takes 1.1 to 1.3 times. We did not time 10,000 keys of text, which are still read.

## One key of a producer's 1,000

It was 14 times a lone key in 0.3.0, and 1.1 to 1.7 with no work on reads: the index now holds the claims of twin segments once.

## A scan of 10,000 tiny writes

We expected the pages to be the cost. Keeping what a read took from many small segments, as one page for each column, still left
58 ms against one write's 1.5. The rest was the list of 5,000 pieces, which was made, sent, grouped, sent back and checked in Python.
A stretch of tiny segments is now one piece, and the scan takes 6 to 8 ms, 2.4 to 2.8 times one write's.

What is kept goes by addresses and not by commit, and is copied for each reader, who may write to its arrays. A process's first
scan still opens every segment: 200 ms. Bundles for rows would mend that, at the price of a second copy of them. We did not build those.

## Their diff

Each segment was compared by itself, with several probes: 2.6 s for 3,000 writes. Segments of one producer and keys are now compared
together, and 10,000 take 0.2 s. That is still 9 to 15 times one write's. Most of it is a read of each value segment, to learn its rows.

A diff's batches now end elsewhere. `copy` counts them to resume, so one that 0.3.0 left half done may fail its digest, and then starts afresh.
