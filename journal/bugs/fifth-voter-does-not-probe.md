# Of five voters, the primary's successor did not take over its probes

- **Symptom.** Three of five voters restarted without an election, and only the primary saw a reason to [probe the cursors](outbox-numbers-used-again.md). Had it died before it finished, the fifth voter would have asked nobody.
- **Cause.** A secondary learns of restarts only from elections.
- **Fix.** In a group of more than three voters, a secondary never counts as having probed.
- **Test.** `a_fifth_voter_must_probe_once_three_others_have_restarted_without_an_election`, which failed without the fix. It checks the voter's state, and stages no loss.
- **Cost.** Every new primary of such a group probes each shard once, as a restarted one does. That includes a group whose voters are being changed. Before format 10, its first link to each shard waits for that.
- **Failed attempt.** We first went by the boot nonces in the entries. But a new cluster's entries have those too, and a snapshot skips them.

**Review.** An independent reviewer cut the power of five voters' primary and moved the shard, six times in each of formats 9 and 10. The probes finished, no link lost a side, and no loss was reported (`five_voters_that_fail_over_and_move_finish_their_probes_and_show_no_loss`).
