# Leads from testing the latest fixes of copies and links

A model gave 600 samples random histories across two or three folders, and compared them with one store and with 0.7.0. It did not follow these:

- A `remove` of an id that is already withdrawn is not copied. The receiver's restore then stands, where one store gives a `Conflict`. 0.7.0 does the same.
- A value that one store changes and then detaches between two copies arrives as a detach of the old value. It took a value that the receiver had restored by a revert, which one store keeps. 0.7.0 does the same.
- With every link dead, `enrich` tries each sample three times before it says why. That took 10 s for 300 clips in batches of two.
- An import that mends links says that the clips "had to be cut, converted or unpacked".

It ran nothing on a cluster, and did not try exports, a lost list of absorbed audio, or a spoiled `fn`.
