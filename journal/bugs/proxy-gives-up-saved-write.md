# A proxy answered `UNKNOWN` to saved writes behind a slow reply

**Who found it.** An independent check of a record of clients' requests.

**How it showed.** A connection that had read the feed pipelined a write behind a command that timed out. The write was saved within a second, and got `UNKNOWN`.

**The cause.** Replies on a private link come in order. The proxy gave writes up after 4.4 s, before the follower's own timeouts of 4.5 and 4.6 s.

**The fix.** A write has 4.8 s, like any command, unless another command of its connection is waiting.

**The test.** `a_saved_write_is_acknowledged_although_its_reply_is_behind_a_timeout`.

**The cost.** Such an error comes up to 0.4 s later. With a read waiting behind them, those writes still get `UNKNOWN`.
