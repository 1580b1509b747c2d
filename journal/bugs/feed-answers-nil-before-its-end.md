# `XREAD` answered nil while its page was queued

**It is fixed.**

**Found by** an independent test of the clients and connectors.

**How it showed.** 80 consumers replayed 8 MB, each until it got nil. Many stopped with thousands of entries unread, with no fault.

**Cause.** A leader reads backlogs from one queue at a fixed rate, but answers for a quiet shard at once. After a second, the command left out every stream that had not answered, as if it could not be reached.

**Fix.** A reply without entries leaves out no stream whose first request is waiting at a source that is alive. The command waits for it, and gets `OVERLOADED` at its deadline.

**Tests.** `no_consumer_gets_nil_while_its_page_waits_behind_those_of_others`, and `feed_answers_nil_before_its_end.py`.

**Cost.** While one leader is alive and very slow, a consumer that has caught up on the other streams may wait 4.6 s for an error, where it got nil after a second.
