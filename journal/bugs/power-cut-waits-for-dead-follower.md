# After a power cut, one dead follower keeps the cluster from serving

**Found by** an independent check of the promises, at 1c1d8044. Every leader returned on its intact disk, one follower did not, and every command was refused. 0404238f does not do that.

**Cause.** Voters that cannot prove their disks [hear from every node that could show a loss](old-majority-overlooks-absent-witness.md), followers included.

**It is open,** and no fix was tried. It is the price of that rule, which keeps old disks from serving.

**Test.** `known/power_cut_waits_for_a_dead_follower.py`, an expected failure.
