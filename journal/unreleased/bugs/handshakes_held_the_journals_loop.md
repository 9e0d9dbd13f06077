# Handshakes held the journal's loop

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed. [Seed 811](../faults-in-a-busy-cluster.md) failed with 21 holds of up to 0.59 s, mostly in journals that had just started.

Every process dials a journal that has come back, and [the last fix](dials_bury_a_successor.md) had it take all waiting dials in one turn. A TLS handshake takes 2 to 3 ms. It now takes six in a turn. Other ports still take all, since their turns are few.

| dials that wait, in a rig | longest turn before | after |
| --- | --- | --- |
| 90 | 0.15 to 0.27 s | 0.02 to 0.03 s |
| 270 | 0.69 to 0.83 s | 0.02 s |

**Wrong guess:** huge pages. A fresh one took 6 ms on this virtual machine, but the holds were as long without them.
