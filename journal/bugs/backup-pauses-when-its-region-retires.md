# A continuous backup saved nothing for 20 s after its region was retired

**It breaks no promise, and nothing was changed.**

**Found by** an independent test of the fleet, once.

**Cause,** from reading. A retired region's followers stop at once, so to the backup that is the loss of its region. It turns to its next address after two failed rounds, in which each request waits for up to 6 s.

**Why it stays.** [The runbook](../../docs/operate/runbook.md#retire-a-region) says to move a region's clients first. The feed keeps the changes meanwhile, so that time is covered afterwards.
