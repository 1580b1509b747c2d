# Machines were found slow, cleared and found slow again

**Found by** [a run in five regions on starved hosts](../large-leaders.md#five-regions-on-534-cores), whose config changed 290 times in 21 minutes. That run kept no delays by the second, so the causes are those that stories reproduce from its kind of host. It has not been repeated.

**Causes.**

1. One limit decided both ways. A host that takes half of the CPU [adds about as much delay as that limit](../where-the-time-goes.md#what-stands-in-the-way), so such a node was under it most of the time, and over it now and then. Only the doubling after each relapse calmed that.
2. The limit follows the median of the node's region. Among three leaders, a second starved one raised it, and the first was cleared with an unchanged delay.

**Fix.** A relieved node's time to recover [runs only while it is about as prompt as the nodes that are not relieved](../../core/controller/src/slow_nodes.rs): within 1.25 times their median, plus 1 ms.
Between the two limits the time stands still. If it began again, a host with a little noise would never recover. Only half of a group can be relieved, so the lower limit is waived while another node stands out.

**Tests.** `a_node_whose_delay_stays_near_the_limit_is_relieved_once`, with the planted defect *node-near-the-limit-recovers*, and `a_slow_leader_does_not_recover_because_another_has_slowed_down`. A draft of the first took 38 configs in under six minutes before the fix, and 9 after it.
`a_leader_that_is_a_little_slow_makes_room_for_one_that_stands_out` guards the waiver.

**Cost.** A machine that has stood out once, and then stays between the limits, stays relieved. One that is prompt between bursts of starvation still swings, less often with each relapse.

## The copies

A shard whose local copies are all slow moves one. The nearest replica sent the snapshot, and that was one of the starved leaders. In [the first run on real machines](../where-the-time-goes.md#the-answer-to-the-first-question), renders were shed meanwhile.
[A slow leader is now the last choice of sender](../../core/consensus/src/replication/snapshot_orders.rs). That was not enough: the order could overtake the commit of the new member, so the chosen sender declined, and the starved primary sent it after all. The sender now waits for the order's repetition.
The test is `a_slow_leader_is_not_asked_for_the_copy_that_relieves_it`.

It costs a transfer between regions. **Its gain has not been timed**, and the new copy still begins with a cold cache, so relief may still make the first seconds worse.
