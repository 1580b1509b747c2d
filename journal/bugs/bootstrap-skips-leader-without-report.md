# `liana bootstrap` skipped its check for a leader that had just started

**Status: fixed**, by a cause that is inferred from the logs.

**How it showed.** CI failed `a_config_that_is_forged_before_the_bootstrap_is_refused_and_any_later_config_stops_the_bootstrap`, as it had once before. The leader, half a second old, got the order to bootstrap and declined it. So nothing was started, but the error did not say that a key may have been misused.

**Cause.** The check of the leaders' configs passed over any leader without a report, and one that has just started has none.

**Fix.** It waits until every leader has a report.

**Tests.** That test, which meets the race only by chance.

**Cost.** At most one more round of polling.
