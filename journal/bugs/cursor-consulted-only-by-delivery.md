# A fork served on until its first delivery

It was found after [an earlier fix](outbox-numbers-used-again.md).

- **Symptom.** A fork that sent nothing to the only shard that had seen its lost writes served on, and `liana status` passed (`fork_serves_until_its_first_delivery.py`).
- **Fix.** A replica that was opened, or has met a restarted voter in an election, or has no majority without restarted voters, [probes every other shard](../../core/leader/src/outbox/probes.rs) once it is the primary. A probe is a delivery of no writes with an impossible number, so it needs no
  format, changes nothing, and is answered from the destination's log. It is repeated until it is answered. A cursor is now also compared with the numbers for its own destination, and not with the highest for any.
- **Tests.** `a_cursor_shows_the_loss_although_nothing_is_delivered_to_it`, and the planted defect *cursors-not-probed*.
- **Cost.** After a cold start, one small command for each pair of shards, at up to 640 a second for each worker. After a restart of one leader, the same for its own primaries. A single server sends none.
- **Not chosen.** The shard could refuse until every shard has answered. One shard that is away would then keep all others from starting.
- **What the probes missed.** A probe asks a shard's present voters. Suppose that they have gone back in time too, and answer while the learner's disk is away. If that shard was later recovered from the learner, the source served on.
  A story reproduced that in format 10. In format 11, [every copy's cursors are heard](../cursor-inquiries.md), and a leader that has restarted is asked again (`a_cursor_that_only_the_destinations_learner_has_kept_shows_the_loss`).
