# Founding once

## The problem

Unmounted disks look like new ones. Up to 0.8.0, empty nodes founded a cluster if each had `secrets/new-cluster`, and deleted that file before they first served. A node that could not delete it logged a warning.

So with read-only secrets, as Kubernetes mounts them, three nodes that restarted on empty volumes served a new store at the old address, to the old token, and an old pin's name took other rows. A model that tried such a deployment found it. Secrets that are copied again, by an image, an init container or configuration management, did the same with no warning at all.

`cluster up`, and `cluster init` followed by starting the nodes, had to go on working with no new step.

## Options

Nothing here was timed. The figures are which of five kinds of secrets each option makes safe: read-only, in memory, copied over, made afresh after the first day, and made afresh during it.

| option | safe | verdict |
| --- | --- | --- |
| Always demand a command, as CockroachDB and TigerBeetle do | 5 | It is a new step for everyone. It is what the manual now advises for such secrets. |
| Try the change before founding, by replacing the permit with itself | read-only | Taken. It also finds a permit that is a mount of its own, or a link into a read-only folder. `access(2)` sees neither. |
| Refuse secrets on tmpfs or ramfs, unless the data is there too | in memory | Taken. Not overlayfs: it is the root of every container in which someone tries `init`, and often lasts. |
| Write `secrets/founded` as well | copied over | Taken. A copy over the folder brings the permit back, but deletes nothing. |
| Let the permit expire a day after `init` | afresh, later | Taken. The date is that of the authority's certificate, so it holds for the permits of earlier releases, and no copy renews it. A clock that is ahead only refuses. |
| A record in the home folder or `/var/tmp` | afresh, but not in containers | No. It is state that no operator named, and misses the commonest case. |
| Make the empty journals first, and refuse only to serve | | No. Two such journals are intact, and could later outvote one original disk. |

**The fifth kind cannot be closed without a new step.** Fresh, writable secrets with the permit, beside empty disks, on the first day, are byte for byte a first start.

## The command

`hedgerow cluster found` lends each member a permit for 3 s at a time, in memory, so nothing is left that could found again. All else is as before: every member must be present, and any mark of a past cluster is a veto. It fails on a cluster that exists. Succeeding there would invite running it at every deployment, which would bring the bug back.

A node with no permit, or an old one, waits and names the command. One with a permit that it cannot honour exits, so that a service manager shows the fault. It does so only when every member is present and empty, so a replaced disk still joins, and only after 5 s, so that the others see the cause too, and a waiting command reaches it after a restart.

A founding can be interrupted after one member has made its journal. The others took that for a cluster with lost disks, and then ignored the command for good. They now wait for a permit while too few have a journal, and none has a mark of a past.

## What it costs

Nodes that first start over a day after `init` need the command. Wiping a test cluster and putting `new-cluster` back no longer founds: delete `secrets/founded` too, or make a new one.
