# An undo overlooked what an earlier block did after the window

**It is fixed.**

**Found by** an independent test of the tools.

**How it showed.** A block with `KEEP 2` was decided before `--from`, and a partition held its part up until after `--to`. It then found the window's link, and deleted an older one. The undo neither brought that back nor listed it.
A late `LINK.RETYPE` likewise carried the window's data into another list.

**Cause.** [The earlier fix](undo-overlooks-late-part.md) took only the parts that were made within the window.

**Fix.** After the window, the undo also takes such a part's deletes in the lists that the window has changed. It takes a retype's new link if the window wrote the old one, and nobody since. They get the state that a restore gives them.
To take all of a late part's changes would be wrong, since a retype can carry a later write, and `KEEP` can trim a list that the window never touched.

**Test.** `an_undo_reverses_what_an_earlier_block_has_done_after_the_window_only_if_the_mistake_caused_it`, and `undo_overlooks_part_after_window.py`.

**Cost.** While it plans a slice, an undo holds the names of the items that have been written since.
