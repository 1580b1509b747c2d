# A shard on old disks served until its probe had had its turn

**It is fixed,** [in format 10 too](../unfinalised-safety.md), once the cursor's leader runs the new release.

**How it shows.** Two leaders have 255 shards, and one goes back to an old disk. Only a cursor on the other shows the loss. A `FRESH` read gets the old value 5 s later, although that leader can be reached. The shard refuses within 40 s more.

**Cause.** There is a probe for each pair of shards, and they are paced, since faster ones [collapsed a cold start](probes-collapse-cold-start.md). The shard serves meanwhile.

**Failed attempt.** A primary refused writes and barriers until all of its probes had been answered. The story then passed, and twelve others failed. One shard that is away then stops every restarted one, and a restart takes as long as a pass of the probes.

**Fix.** Restarted voters [ask every leader for its cursors](../cursor-inquiries.md) before they elect or commit.

**Test.** `a_shard_on_an_old_disk_does_not_serve_while_its_probe_waits_for_its_turn`, and its twin in format 10. The planted defect is *election-before-cursors*.
