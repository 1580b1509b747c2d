# After a recovery, a restore had later writes and an undo did nothing

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** A backup had two parts, and a shard of one was recovered from an older copy. A restore of the moment before 20 deletes lacked all 20 objects, and their undo exited with 0.

**Cause.** A recovered shard uses its lost log indexes again. The next full backup reads the other part from its last checkpoint, where the parts of lost blocks still name those indexes as their origins.
The restore took them for causes, and moved the shard's boundary up to them.

**Fix.** A change that the full backup has counts as decided before every moment, whatever its origin.

**Test.** `a_moment_after_a_recovery_has_no_later_write`.

**Cost.** None.
