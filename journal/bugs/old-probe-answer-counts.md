# An old answer to a probe counted for a later round

- **Symptom.** A primary's peers restarted twice. The answers to its first [probes](outbox-numbers-used-again.md) arrived after the second restart, and it finished without having asked those shards again. A loss between the two would have stayed hidden until the next delivery.
- **Cause.** A probe did not say when it was sent.
- **Fix.** Its request number now carries a hash of the replica's start, its term and its count of restarts. An answer with another is ignored.
- **Test.** `an_answer_to_a_probe_from_before_the_voters_restarted_again_does_not_count`.
- **Cost.** Up to five bytes for each probe and answer. Other nodes only echo the number, so no format changes.

**Review.** An independent reviewer disabled the fix, and saw its test fail.
