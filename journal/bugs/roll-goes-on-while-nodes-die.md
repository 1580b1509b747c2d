# A roll went on while the nodes that it had restarted died

**Status: fixed.**

**Found by** an independent test of upgrades and changes of the cluster.

**How it showed.** Each restarted follower died two seconds after it was ready. Two of three regions lost every follower.

**Cause.** The roll never looked again at a node that one survey had seen back. The survivor then passed for its region's only follower, which is restarted all the same.

**Fix.** [Every survey checks every restarted node](../../tools/admin/src/roll/relapses.rs). No wave begins while one is silent. The roll fails once that has lasted five seconds, or at once if an uptime has gone back.
A roll that is continued does not know which nodes it has lost, so it spares a region's last follower while another that it has yet to restart is silent. `--except` overrides that.

**Attempts that failed.** None.

**Tests.** `a_roll_ends_at_a_node_that_dies_after_it_was_back`, two unit tests, and `roll_goes_on_while_restarted_nodes_die.py`.

**Cost.** No further requests. A seat that an autoscaler stops after its restart ends the roll too, and `--since` continues it. A node that dies after the next wave has begun still costs that wave.
