# A consumer with a backlog of large objects stopped for good, and stopped backups too

**Status: fixed.**

**Found by** an independent test of the clients.

**How it showed.** With no fault and 255 shards, `liana changes` printed 8 of 150 objects of 1 MiB, and then nothing. It would have ended in `TRIMMED`. A continuous backup saved nothing while it ran.

**Cause.** A command ends once it holds 8 MiB, and the leader was not told. It went on reading that command's other pages at 20 MiB a second, in order, until they were 2.3 s old. The next command gave up after a second, and left as many again. So the leader read only pages that nobody awaited. A backup's pages were in the same queue.

**Fix.** [A command that ends withdraws its requests](../../core/follower/src/feed/command.rs), by repeating each with a query that matches nothing. That needs no new message, and a leader of the last release just answers it. So the head of the queue is always awaited. A backup's pages have [a queue and a rate of their own](../../core/leader/src/feed.rs).

| Option, none of them built | Why not |
|---|---|
| Serve the newest request first. | A consumer of one stream would be buried by each wide command. |
| Bound a command's requests in flight. | It costs every wide `XREAD` further round trips, and several consumers would still fill the queue with abandoned pages. |

**Test.** `a_consumer_gets_through_large_entries_on_many_shards`, which catches *abandoned-pages-stay-queued*, and `a_backup_does_not_wait_behind_backlogs`. `tools/changes_stalls_on_backlog_of_large_objects.py` and `tools/feed_consumer_stops_continuous_backup.py`.

**Cost.** One small message each way for each page that a command did not get. A worker may send a further 20 MiB a second while a backup and a backlog are both read.
