# A counter that was cleared counted on

**Status: fixed** in format 13.

**How it showed.** One session set a counter to 100, cleared its list, and added 1. The answer was 101 in two tries of three, and 1 in the others.

**Cause.** A clear is acknowledged before it has deleted anything. The increment found the old link, and its new version then saved that link from the purge. So a race decided the count for good.

**Fix.** An increment takes a link for absent if it is older than an unfinished purge of its list. That is the purge's own test, and purges and expiries share it. A block's checks use the same rule, since a count decides which link `KEEP` deletes.
A backup that redoes a late increment does so too, in either format: in format 12 both counts were possible, and this is the one that the writer meant.

The feed has one `link` with the new count, and no `unlink` before it, so restores and undos needed no change.

**Why not wait.** Refusing or holding the increment until the purge has passed needs no format. But a purge of a long list takes minutes, and a delivered part of a block cannot be refused.

**Cost.** One lookup in memory for each increment, and one more read of the link while its list is being purged.
A Python client made about 23,000 increments a second in a cleared list of 100,000 links, in either format, and was itself the limit. In the first trial, 300 of 300 counters now give 1, where 99 did.

**Tests.** The stories `a_counter_that_a_clear_a_purge_or_an_expiry_has_yet_to_delete_starts_again` and the two after it, `a_late_increment_starts_a_counter_again_that_the_view_has_yet_to_clear`, and `a_counter_that_was_started_again_is_restored_and_undone_as_any_other_write`.
