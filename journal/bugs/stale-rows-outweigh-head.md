# A recovery preferred a list's stale rows to its intact head, and a finished purge then deleted later links

- **How it showed.** Long lists were cleared, and a few of their links were added again. The table with the purge's deletes was lost. After `liana recover`, all 2,000 of those links were gone from both sides, although
  they lay in an intact table (`stale_bookkeeping_undoes_later_writes.py`). Without a purge, they had their old times again.
- **Cause.** A list that fits in its head has no other rows, so nothing covered the rows that had come back. The mending kept a link's rows wherever they existed, with their old time, data and version.
  The purge [had come back too](recovery-drops-intact-bookkeeping.md), and took those links for older than itself.
- **Fix.** A link in the head replaces the rows that have a lower version.
- **Test.** `a_link_in_an_intact_head_outweighs_its_stale_rows`.
- **Cost.** One more lookup for each link in the head of a list that is mended. No format changes.
- **What remained.** A link that is not in its head, and whose link time alone is lost, had no version, so a purge that came back deleted it. [That has been fixed too](returned-purge-deletes-link.md).

**Review.** An independent reviewer read the change, and found no fault: a row is dropped only for a link that the head holds at a higher version, and the same batch writes it again.
