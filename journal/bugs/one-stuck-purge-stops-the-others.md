# A purge that waited for an unreachable shard stopped all other purges of its own shard

- **Symptom.** While one shard was cut off, a `LINK.CLEAR` of a type without an inverse made no progress until the fault healed.
- **Cause.** A shard's purges all paused once its whole outbox had 16,384 rows, and a purge that needed the missing shard got it there by sending its deletes again every ten seconds.
- **Fix.** The limit applies to each destination, and pauses only a purge whose next step has a link with its inverse there.
- **Test.** `a_purge_that_waits_for_an_unreachable_shard_does_not_stop_one_that_needs_no_other`.
- **Cost.** Purges may put 16,384 rows in the outbox for each destination that is away, and not in all. A paused purge reads one step again on each of its turns.
- **Not chosen.** Sending no delete again while the destination has a backlog would stall a purge for good on a busy pair of shards, if a recovery had lost its deletes.

**Review.** A reviewer stuck 198 small purges, with 23,760 links in all, behind a paused leader. A purge whose inverses were on a third shard, and a `LINK.CLEAR`, finished in 3.3 s, and all the others once the leader was back.
