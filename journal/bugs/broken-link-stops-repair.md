# One broken link stopped the repair of a dead leader

An independent test of an operator's work found it.

**How it showed.** One of six leaders died, and the link between the controller and a healthy one was cut. Nothing was repaired.

**Cause.** A leader that is to get a copy was marked as away on the controller's word alone. That made two, which is a mass absence.

**Fix.** A receiver that most witnesses hear is only marked as having no room, until it answers. That costs nothing. The story `a_receiver_that_only_the_controller_cannot_hear_makes_no_mass_absence` fails without it.

**The shards of the unheard leader** still waited, since the controller took them to have no majority. Two further rules end that.

- A leader that has left a round unanswered is also asked through a witness that hears it. Surveys could be passed on already, so no message changes.
- A primary may be unable to reach a receiver that everybody else hears, whichever link is broken. If a primary's own answers say so for 6 s, [that copy goes to another leader](../../core/controller/src/broken_links.rs).
  Only a shard with a replica on a leader that is away or leaving is redirected, since balancing would choose the same receiver again.

**Tests.** `a_shard_whose_primary_the_controller_cannot_hear_is_repaired`, which was an expected failure, and `a_repair_goes_round_a_broken_link_between_a_primary_and_its_receiver`, which fails without the second rule.

**Cost and limits.** One more survey a round for each such leader. If the primary can reach no leader that could take the copy, the repair still waits for the link, since only the primary sends the log.
