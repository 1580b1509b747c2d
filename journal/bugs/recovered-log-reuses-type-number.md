# A recovery gave a new link type the number of a lost one

- **How it showed.** Damage seed 91002739 at 640513e4. After `liana recover`, the catalog held one type, and its number was that of `likes`. It would have listed the links of `likes`.
- **Cause.** The catalog's row was unreadable, and the end of the log held a `LINK.DEFINE`. The recovery applied that entry to an empty catalog, before it [reserved the lost numbers](new-link-type-inherits-lost-links.md).
  A missing table does the same without any unreadable range, or uncovers an older catalog.
- **Fix.** The end of the log defines no type if the catalog is unreadable, or is older than the version with which the shard's counters now end. The operator gives the type its number back, as for the other lost ones.
- **Tests.** `a_type_in_the_log_does_not_get_a_number_of_an_unreadable_catalog` and `a_type_in_the_log_of_an_unverified_copy_is_defined_only_if_the_catalog_is_the_latest`. Both failed without the fix, and the seed passes with it.
- **Cost.** Eight bytes in one row of the catalog's shard, in format 10. A catalog that was last written in an older format has no such record, so only its unreadable row is noticed.
- **Not chosen.** Dropping every definition from the log of an unverified copy needs no format, but would lose recent types whenever a store has merely lost its list of files.

**Review.** An independent reviewer read the longer row against its other readers, the older formats and a replay of the whole log, and found no fault.
