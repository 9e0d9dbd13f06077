# Where the time goes

**The question for separate machines.** On 13 servers with 800 million rows and 4,000 workers, what stops the rate: processors, links, disks, one serial loop, or waiting?
One machine cannot say. Its 13 nodes share 32 cores and one disk, and have no links and no round trip. Five client machines are the fewest that can fill the servers' links.
The same run is repeated after each large change, in turn with 0.8.0.
