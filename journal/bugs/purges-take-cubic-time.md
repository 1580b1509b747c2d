# Pipelined purges behind links took cubic time

**How it showed.** 200 links and then 5,000 `LINK.CLEAR`s were answered after 27 s (`testing/defects/writes/purges_behind_links_take_cubic_time.py`).

**Cause.** Each purge joined the queue of every unanswered link of its id, and searched all of the earlier purges' entries to find them.

**Fix.** A purge that follows an unanswered purge of the same id joins only that id's own queue. The earlier links are before the first purge, and the later ones are in that queue.

**Test.** `many_purges_behind_many_links_list_those_links_once`.

**Cost.** None.

**Review.** An independent reviewer read the change, and [attacked the order of writes](pipelined-writes-reordered.md) with purges among pipelined links. It held.
