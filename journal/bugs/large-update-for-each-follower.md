# A leader copied the 64 MiB of a block of retypes once for each follower

- **Symptom.** One block of 1,000 retypes went into lists that eight followers cached. A leader with `--memory 64MiB` went from 112 to 723 MiB.
- **Cause.** An update carried every change to the follower's items, whatever its size, and was encoded for each follower.
- **Fix.** An update carries at most 4 MiB of links. A list whose change does not fit gets a change without data that follows no version, on which a cache of any release drops the list. The same run now peaks at 314 MiB.
- **Tests.** `an_update_invalidates_the_lists_for_whose_new_links_it_has_no_room`, and `testing/defects/writes/large_block_is_copied_for_each_follower.py`.
- **Cost.** The next read of such a list is a miss. No format changes.
- **Since.** [Objects count too](stalled-followers-exhaust-leader.md).

**Review.** An independent reviewer read how a follower applies an invalidation, and found no fault.
