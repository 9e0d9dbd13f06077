# Changes of machines forgot what the operator meant

**Found by** a model that tested `cluster add`, `retire` and `replace`, before their release. None lost data.

| it showed as | cause | fix |
| --- | --- | --- |
| A file with `zones = 3` and four machines got four zones, so one rack held half the votes. | Zones that equal the default ones counted as undeclared. | A `zones` up to 5, which no file needs, declares them. So does a member without storage. |
| The successor of a member without storage never voted, and stood idle. | The map did not say why a machine had no storage. | `is_for_journal`, which a successor inherits. |
| `replace` did nothing, long after an interrupted one. | Its note outlived the change. | A note of a machine that has died since is dropped. |
| `add HOST` did nothing, after `replace HOST --host OTHER`. | Machines were matched by name, and the successor had it. | They are matched by address. |
| A busy node could be replaced as dead. | It had 2 s to answer. | It has 9 s. |
| An added IPv6 host was recorded, and then refused by the cluster file. | It was no valid name. | One pattern judges both. |
| After `--no-wait`, `cluster.json` kept a retired node, and `up` failed if it exited. | Only commands wrote the files. | Nodes take the retired out, and `up` does without them. |

**Tests.** `tests/cluster/node/test_changing_machines.py`, `tests/cluster/map/test_steward.py` and `tests/cluster/settings/test_seeds.py`.
