# A flood of deep pages was not shed, and none was answered

**Found by** an independent test of [shedding for each bottleneck](../bottlenecks.md), whose commit 6ec87403 had caused it.

**How it showed.** Of 2,000 pages a second deep in long lists, none was answered, and each was refused only after 4.6 s. Before that commit, 12 to 240 were answered, and refusals took 0.4 to 1 s.

**Cause.** A connection's own wait sheds it only while the leader is full, and a follower judges that when the leader answers. The answers of long walks were left out, so a leader that had only those never counted as full.

**Fix.** Every answer tells whether reads still queue for its leader. In two runs, 379 and 490 a second were answered.

**Test.** `a_leaders_wait_is_that_of_its_fills`, and `limits/deep_reads_are_not_shed.py`.

**Cost.** A look-up for each long walk.

**What is left.** The median reply takes 1.8 to 2.4 s, which is longer than before that commit, and priority 99 fares no better than the others. Long walks would need thresholds of their own, beside those of the leader's fills.
