# Nodes exit if one's new address was another's until now

A model that tested the matching of readdressed entries found this.

It breaks the promise that an address changes by editing every file and restarting those nodes.

**How it shows.** Three machines with no `name` are at A, B and C. The third moves to D, and the cluster serves. Later the first gets D and the third E, as from one pool of addresses. Both exit with "the folder is another cluster's, machine's or release's", so the cluster has no majority. With an unused address in place of D it serves. On 0.7.0 the script already fails at the first move.

**The cause.** `entries.by_id` now prefers the address in the map, which is the old one, to the order. It gives D's entry to the third machine and E's to the first, so `own_entry` recognises neither. The match by order would have been right.

The script is `scripts/nodes_exit_if_a_new_address_was_another_nodes.py`.

**Fix.** A node whose own mark contradicts the addresses in the map matches by order.

**Test.** `test_so_it_does_at_an_address_that_another_had_moved_to_before`.
