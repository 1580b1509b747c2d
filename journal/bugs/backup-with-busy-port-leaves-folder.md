# A backup whose port was in use left a new folder

**It is fixed.**

**Found by** an independent check of the promises.

**How it showed.** `liana backup --continuous --metrics` failed for its port, and had already made and labelled the place.

**Cause.** It opened the port after that.

**Fix.** It opens the port first.

**Test.** `a_backup_whose_port_for_metrics_is_in_use_makes_no_place`.

**Cost.** None.
