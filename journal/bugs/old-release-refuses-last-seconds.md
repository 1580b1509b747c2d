# The previous release refuses a continuous backup's last seconds before the finalising

**It breaks no promise, and nothing was changed.**

**Found by** an independent test of the tools.

**How it showed.** 0404238f failed to restore a moment one second before `liana upgrade finalize`, and wrote nothing. A moment eight seconds before it worked.

**Cause.** A time is covered two or three rounds later, and a restore reads the segments up to there. Those had rows of format 12.

**Why it stays.** Such a segment was written after the finalising, so every time that was covered before it can still be restored by the old release. [The runbook](../../docs/operate/upgrading.md) promises
the way back only for a backup that is taken first, in a place of its own. This release restores those seconds.
