# Two losses that follow from an operator's choice

An audit listed both as losses that only prose admitted. Neither has a fix within the contract, so each now has an expected failure, and its place in [the fault model](../docs/reference/fault-model.md#what-liana-cannot-prevent).

## A destroyed home region

With `survive = "node"`, all of a shard's voters are in its home region. If that is destroyed, the writes that had not left it are gone.

Promise 1 covers a minority of the voters, so it is not broken. Nor is promise 9: the shard refuses writes until an operator accepts the loss.

| Option | Why not |
|---|---|
| Acknowledge only once another region has the write | With one region there is none. With two, a shard would refuse writes whenever the *other* region is away, which promise 6 forbids. With three it is `survive = "region"`, which is the default there. |
| Wait for the other region only while it answers | A region that is cut off and then destroyed loses the same writes, and every write pays a round trip. |

The expected failure is `a_write_outlasts_the_home_region_of_a_cluster_that_survives_only_a_node`.

## A node that was said to have stopped

A bulk load waits for vacant seats and removed nodes, unless `--stopped` names them. If such a node is only out of reach, its clients go on reading from before the load.

The command gets the same silence from a machine that is gone and from one that is cut off. The follower gets the same silence as in any partition, in which promise 7 demands that it answers. So neither can tell.

| Option | Why not |
|---|---|
| No such flag | One seat that has no machine would forbid every bulk load. |
| A lease on a follower's cache, which the load waits out | A follower that is cut off would stop answering, against promise 7. |

The default refuses, and a node that answers is waited for despite the flag. The expected failure is `load_trusts_that_a_removed_follower_has_stopped.py`.
