# The lab itself

**The questions for separate machines.** With 800 million samples on 13 machines, can 4,000 real worker processes import, enrich and merge, while a machine is lost at the peak, with every answer right?
And, on the same machines: what does sparing the leader's machine gain, and how long is the pause when six are emptied under load? One machine cannot hold 13 such nodes beside 4,000 processes, and has no links.

**The size.** A worker's process takes 12 to 24 MB beyond what it shares, so memory would allow two or three client machines. Five are the fewest that can fill the servers' links, which the other questions need.
