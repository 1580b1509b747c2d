# `liana follow --compare` could wait for ever, or time out, with many differences

**It is fixed.**

**Found by** reviews of the command, by reading.

**How it showed.** It was not seen in use. At 100,000 suspects, the command examined them in the middle of a table's scan.

**Cause.** An `ALTER TABLE` waited for the scan's lock, and the examination's own session waited behind it. PostgreSQL cannot see that cycle.
The first fix ended the scan's transaction, with a cursor `WITH HOLD`. PostgreSQL then stores all remaining rows within one query, which on a huge table would exceed the query's deadline.

**Fix.** Such suspects are set aside in a temporary file, and examined once the scans have ended.

**Test.** `a_comparison_with_many_differences_ends_although_a_schema_change_waits_for_its_scan`. The deadline was not staged.

**Cost.** The keys of the differing rows take room in the temporary folder.
