# The manual's second process of a backup cannot start

**It is fixed.**

**Found by** an independent test that followed the manual as a new user.

**How it showed.** With the manual's `backup.env`, the second `liana-backup@` ended at once, so no time was ever covered.

**Cause.** The example gave all parts one port for their metrics. The unit reads a file for each part, which no page mentioned.

**Fix.** The example puts the flags in those files.

**Tests.** `second_backup_part_cannot_start.py`, which starts two parts with the flags that the page gives each.

**Cost.** None.
