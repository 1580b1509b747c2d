# After a rollback, `liana recover` could recommend the branch that had no writes

**How it showed.** It chose a restored voter whose new entries were all empty, and gave up two writes that a learner had (`recover_recommends_branch_without_writes`).

**Cause.** Diverged copies were ranked by the length of their logs.

**Fix.** Each copy reports how many changes it has had, counting link types, configs and the writes that it has yet to apply. Diverged copies are ranked by that first. If both branches have changes, the one with
more is recommended, and the listing says what each choice loses.

**Test.** `after_a_rollback_a_branch_with_writes_is_recommended_before_a_longer_one_of_empty_entries`.

**Cost.** None. While any copy is on an earlier release, the old ranking is used.

**Review.** An independent reviewer found that [probes counted as changes](probes-count-as-changes.md). The script holds.
