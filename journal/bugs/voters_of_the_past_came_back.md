# Voters of the past came back

**What happened.** Before the release of [changing voters](../changing-voters.md), a member could count its majority among earlier voters, and so start a second history, in four ways.

- **Checkpoints lacked the voters.** The field was declared, passed down and read, but never written. After a checkpoint, which comes each minute, a member that restarted took its voters from its copy of the map, or else from the cluster file. A founder with a damaged copy was then its cluster's only voter.
- **An order to salvage outlived the salvage.** It names voters, and a member that had kept its seat kept the order for 30 s. Once three had grown to five, two of the three could salvage again by themselves. Any opening batch now ends the order.
- **What a member heard was forgotten, or ignored.** A founder on an old disk heard a later leader, lost touch, and led alone half a second later. Two such founders ignored the third, which was away in their time, while it told them of later commits. A member without its seat now keeps the latest commit that it has heard of.
- **A salvaged journal's old map was followed.** The leader began to remove the newer voters, and numbered those changes with versions that the nodes already had. It now follows the nodes' map until that is put back.

**Why they were missed.** The simulator has disks of its own, which kept the voters, and the real tests restarted within a minute, beside a current map. No storm has an operator's order, or harms most of an earlier set of voters. A model that tested the voters found all four by reading.

**The kind.** A fallback that is usually right hid the loss of what it stood in for. Test a stored field by loading it where the fallback is wrong.
