# A damaged copy was deleted with a write that followed a leap of the versions

It was found after [an earlier fix](damaged-copy-shows-no-loss.md).

A copy was deleted with a write that it alone had, if the clocks were behind. Its versions were taken to show that the write was committed, but in format 10 a new primary's versions leap. The bound on versions now spans only entries of older formats
(`a_damaged_copy_is_kept_if_it_alone_has_a_write_that_follows_a_leap`).

**Cost.** Such a copy stays until an operator discards it.
