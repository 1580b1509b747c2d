# `liana follow` missed a partition's rows while its parent was published

It is fixed. It was found in a review of [an earlier fix](follow-table-leaves-without-trace.md).

**How it showed.** A publication with `publish_via_partition_root` named a partition. Its parent joined the publication for a while, by name, through its schema, or as a partition of a published table.
A row that was inserted meanwhile never arrived, and `--wait` succeeded.

**Cause.** PostgreSQL sent the row as the ancestor's. No catalog row of the partition changed, and the ancestor's were gone again.

**Fix.** Such a publication does not count as having a partition's changes. So the command stops. At first it replaced that publication by one of its own, which it [no longer does](follow-replaces-your-publication.md).

**Test.** `a_partition_is_not_followed_through_a_publication_that_may_send_its_changes_as_its_parents`.

**Cost.** A migration that already follows a partition through such a publication needs `--copy-again` once.

**Review.** An independent reviewer wrote through the parent under `FOR ALL TABLES`, and the rows were copied. When the option was set only for a while, `liana follow` refused to go on without a new copy.
