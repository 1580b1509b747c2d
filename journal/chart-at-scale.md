# The chart at 1,000 nodes

A review of the chart found four limits that it did not state. We checked the fixes once by hand against Kubernetes 1.34's API server and its controllers for StatefulSets, Jobs and disruption budgets. No kubelet took part, so we set each pod's readiness ourselves.

## The keys did not fit in one Secret

A node's key takes 1.1 KB, and a Secret holds 1 MiB. The API server refused the documented command for 1,000 nodes.

| Option | Why not, or why |
|---|---|
| A Secret for each node | Every existing release would have to make them before its next restart. A region's seats are one StatefulSet, so each of its pods would watch hundreds of Secrets. |
| Let the chart render the Secrets | Helm keeps a release in a Secret too, and the keys would be in its history. |
| **A Secret for each 500 nodes, by their place in the cluster file** | A cluster of up to 500 changes nothing. A node keeps its place for ever, so no key moves. |

A release of 300 leaders, 400 followers and 300 seats then installed in 20 s. We had feared for Helm's own Secret, but it took 141 KB.

## A dead leader blocked every drain

The leaders' budget lets one be away. A dead one used that up, even after its replicas had been rebuilt, and an eviction got 429.

| Option | Why not, or why |
|---|---|
| Allow two to be away | Two healthy voters of one shard could be evicted together. |
| Tell the operator to scale the dead leader's StatefulSet to 0 | Drains are often automatic, and the leader could no longer come back by itself. |
| A controller that patches the budget, or labels the pod | It needs write access to Kubernetes, and it fights Helm for the field. If it dies, the budget stays too loose. |
| A stand-in that always runs, and is ready only while a leader is rebuilt | A pod that is normally not ready keeps every GitOps tool and alert red. |
| **A stand-in from a CronJob, which ends at once unless a leader is rebuilt** | It needs no access, and any failure of it makes the budget stricter. |

We built only the last. The budget became `minAvailable`, since `maxUnavailable` needs pods whose owners have a scale. With one of four leaders dead, an eviction was refused without a stand-in and with one that was not ready. With a ready one it was allowed, and a second eviction was refused.

When the leader comes back, both it and its stand-in are ready until the next probe, for about five seconds. The check therefore looks at the node's own state, and does not wait the ten seconds that the controller does.
The first version of the check never succeeded, because its `awk` took a blank line for a table's heading. Only the test against a real cluster showed that.

## A restore had no room

The backup's pod had a read-only root and no volume. A restore goes into an empty cluster, which should not be backed up yet, so it became a Job of its own, with a volume that lasts as long as its pod.
The Job has no fixed name, so Helm refuses it as part of a release, and no sync can run it again.

## `[::]` without IPv6

The chart cannot know its machines' kernels, so the fix is in the programs. The proxy and the backup take `[::]` for every interface, as a node already did.
