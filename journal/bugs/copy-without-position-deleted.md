# A damaged copy whose position was unreadable was deleted, although it could be the last

**How it showed.** It was a known limit. If the other voters had old disks, the replica was rebuilt from them, and the only copy of the later writes was deleted.

**Cause.** An unreadable position counted as the start of the shard, which every replica has passed.

**Fix.** The last write in the copy's log takes the position's place. If the log is damaged too, or the rebuilt replica never passes through that write, the copy stays until an
operator discards it.

**Tests.** `a_damaged_copy_without_a_position_is_deleted_only_if_the_others_have_its_last_write`, and the planted defect `copy-without-position-deleted`. The simulator's operator now discards such copies.

**Cost.** Some damage to a minority leaves a copy for the operator to discard. No format changes.

**Review.** A reviewer found that [the copy was still deleted while the clocks were behind](copy-deleted-while-clocks-are-behind.md). The simulator's operator discarded every copy without a position, which hid
any that was kept needlessly. It now reads the copy's log itself, and leaves the copy to the node if that log shows it to be redundant.

**Found later.**

- [A damaged copy was deleted with a write that followed a leap of the versions](copy-deleted-after-a-leap.md)
- [A damaged copy showed no loss, and was deleted with a write that it had not applied](damaged-copy-shows-no-loss.md)
