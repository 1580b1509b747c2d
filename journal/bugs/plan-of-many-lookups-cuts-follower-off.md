# One valid plan made every leader close its follower's connection

**Status: fixed.**

**Found by** an independent test of the sizes at which the read path changes.

**How it showed.** A plan checked 18,000 ids of eight bytes against one long list. Each leader that the follower turned to closed the connection as malformed, for 4.6 s, and hundreds of other clients' writes ended in `UNKNOWN`.

**Cause.** A round may ask one list for 32,000 ids, but a leader allowed any message of a follower only 128 KiB of numbers. The two limits were written apart.

**Fix.** [The limit for queries](../../core/protocol/src/peer/codec.rs) is computed from the most ids and queries that a command can have. The number of queries is checked while they are decoded, so a stolen key buys less memory than before, and not more.
A leader of format 13's release still has the old limit. So a larger query needs format 14, and until that is finalised those reads of the plan get `ERR`. The bytes are counted, so every plan that worked still does.

To send the ids in several requests would have needed no format. But the pages must have one version of the list, so a list that keeps changing would never have been answered.

**Test.** [`largest_messages`](../../core/follower/src/largest_messages.rs) builds the largest query, write, subscription, answer and replay from the limits of the commands. `the_largest_query_that_is_sent_before_format_14_fits_the_limit_of_the_release_before`, and `reads/plan_of_many_lookups_cuts_follower_off.py`.
The messages between leaders are not in that test. They share the limit of 128 MiB with the answers.

**Cost.** A query of over 1,000 ids is measured before it is sent.
