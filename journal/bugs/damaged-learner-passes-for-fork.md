# A learner's lost writes passed for a fork if its copy was damaged

- **Symptom.** It was [the loss whose witness had been down](loss-passes-for-fork.md), but the learner had also quarantined its copy for a bad block. The shard served on.
- **Cause.** Only a live copy had to show that its branch was alive. A quarantined one was taken to have done so.
- **Fix.** A damaged copy of a supposed fork shows a loss, unless its node was a voter of that branch.
- **Test.** `a_loss_before_a_move_is_not_taken_for_a_fork_if_its_witness_is_damaged`, which failed without the fix.
- **Cost.** A real fork stops the present voters if a learner's copy of it is found damaged at a start, before an operator has discarded it.

**Review.** An independent reviewer damaged a learner's copy before, during and after ordinary moves, with right and with fast clocks. No loss was reported.
