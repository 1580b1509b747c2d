# Three kinds of fork stopped the present voters

One is fixed. In the other two the refusal is the right answer, and `liana recover` ends it. [The earlier fixes](former-voters-elect.md) explain forks and eras. Since then, [every fork with a write](../two-branches.md) stops the shard.

## After four more changes of voters

- **Symptom.** A fork that returned after four further changes was taken for a loss (`forgotten_change_lets_fork_stop_present_voters.py`).
- **Cause.** The config kept four changes for each shard.
- **Fix.** The shards share 65,536 records, which is 256 each in a cluster of the default size. The bound remains because a config must fit in 16 MiB, and a fork that outlasts it still causes a refusal.
- **Test.** `a_fork_does_not_stop_the_present_voters_however_often_they_have_changed_since`.
- **Cost.** In format 10, the config grows by a record for each shard whose voters change, up to a few megabytes of text.

## With clocks from before the move

We tried a rule without clocks, by which every branch of an earlier era that is not on the present history is a fork. `fork_with_old_clocks_stops_present_voters.py` then held. But a loss with right clocks became silent, as
`a_former_voters_disk_that_is_put_back_shows_a_loss_before_the_move_even_if_it_forks_first` showed, so we took the rule out again.

No message passes between the two branches before the heal, so only their dates say which came first. In one execution, a sole voter's machine is copied at noon, with its memory, and the cluster grows at one. At two, its disk from noon is started
while it is cut off, with a clock that says 12:01, and takes a write. Then it is reconnected. In the other, the voter restarts at 12:01, takes that write, and is suspended with its follower. The copy from noon is resumed, and the cluster grows.
At two the suspended machine is resumed, and its clocks go on from where they were. Every node has the same inputs in both. The second has lost an acknowledged write, so promise 9 demands the refusal.

A cluster that has never had such a snapshot, nor a restart of most voters, cannot have lost anything. But no node knows that it has had no snapshot.

## In another shard's cursor

We tried to accept the cursor (`fork_in_a_cursor_stops_present_voters.py`). The present voters' next link then passed for a duplicate, and was acknowledged with one side missing. So we also moved the cursor back, and the script held.
But the fork's link stayed in the destination's list, and the source never had it. The destination does not record which shard has written a link, so it cannot take the fork's writes back.

The contract says that the two sides end up agreeing, whatever fails. A refusal brings the operator, and the runbook's steps after a recovery include `liana check --repair`. To go on would leave wrong answers that nothing reports.
The cursor is also a witness that [may have been down](loss-passes-for-fork.md): a link that a fast clock had dated, and that was lost before the move, leaves the same row.

**Review.** An independent reviewer agrees with both refusals. With old clocks, the two executions have the same inputs. For the cursor, only the last sentence shows that no node can tell:
a destination that had applied a lost link under fast clocks has the same row, and the same old config. That the fork's links cannot be taken back is a limit of this design, which `liana check --repair` overcomes.
