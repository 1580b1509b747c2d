# A probe for which a write waited was sent ten times a second

- **Symptom.** Before format 10, a restarted primary sent [a probe](outbox-numbers-used-again.md#before-format-10) on every tick while a write waited for it. Each cost an entry in the log of a destination that was already slow.
- **Cause.** The first probe often finds no connection, so it was repeated without regard to its outcome.
- **Fix.** It is repeated on the tick after a refusal, and otherwise every six ticks.
- **Test.** `a_probe_for_which_a_write_waits_is_not_sent_again_on_every_tick`.
- **Cost.** If a probe is lost without an outcome, its writes wait up to half a second longer. The first probe is still not paced, since it costs no more than the delivery that follows it.

**Review.** An independent reviewer disabled the fix, and saw its test fail.
