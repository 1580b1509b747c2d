# A cursor from a forgotten term blocked every link between two shards for good

- **Symptom.** A shard had 1,100 elections between two deliveries to another. From then on, no link from the one to the other was acknowledged.
- **Cause.** Two fixes met. A delivery must [follow from the position in the cursor](outbox-numbers-used-again.md), and a position from a term that the failover log has dropped counts as neither reached nor lost. The sender never accepted it, and only a delivery could replace it.
- **Fix.** The sender accepts a position whose term it has forgotten.
- **Test.** `links_still_reach_a_cursor_whose_term_the_source_has_forgotten`.
- **Cost.** None any longer: format 10 now [keeps every term on the disk](old-witness-overwritten.md).

**Review.** An independent reviewer read the change, and found no fault.
