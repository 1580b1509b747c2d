# An idle follower refused a `MERGE` whose reply would have fitted

**Status: fixed.**

**Found by** an independent test of the core.

**How it showed.** A merge of five lists, whose reply would have had 40 MB, always got `OVERLOADED`. `--max-replies` was 96 MiB.

**Cause.** A merge dropped the links that it no longer wanted only when it had twice its limit. Those counted against the connection, together with the next list.

**Fix.** [A merge that holds over 1 MiB prunes after each list](../../core/plan/src/merge.rs). It still needs room for what it keeps and for one more list, which the reference now says.

**Test.** `between_lists_a_large_merge_holds_no_more_than_its_reply`, and `reads/merge_within_limits_is_refused.py`.

**Cost.** Such a merge sorts its links once for each list that adds some. Smaller ones pay one comparison for each list.
