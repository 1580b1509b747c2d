# A cluster that was migrated from format 12 could wait for a vacant seat

**Status: fixed.**

**How it showed.** CI once failed to open the saved cluster of format 12, with every restart like a reboot. No shard had a primary, and the status said that the voters awaited a seat which had never run.

**Cause.** Format 12 skips a vacant seat, and format 13 only a forgotten one. The controller names format 13 as soon as the catalog works, and forgets the seat later. Voters that were still in their roll call then began to await the seat, and without them it could not be forgotten.

**Fix.** The config that names the migrated format has the vacant seats forgotten, as format 12 had trusted them.

**What failed.** Our first fix skipped them only until the config named the new format, which left this race. Our second forgot them in any edit of a retired config, and so changed a frozen format, as a golden test showed.

**Tests.** `a_vacant_seat_is_not_awaited_once_a_migrated_config_names_its_new_format`, and the test of the saved clusters.

**Cost.** None.
