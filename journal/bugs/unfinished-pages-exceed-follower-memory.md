# The first pages of large answers took a follower to 750 MiB

- **Symptom.** Eight connections each pipelined 1,000 reads of a list of 2 MB. A follower with `--memory 64MiB` grew past its documented limit of 576 MiB, and answered almost none of them.
- **Cause.** The bound on unfinished answers admitted any query that held no page yet. That is every first page, and every restart after a change, and each such page was kept until its read expired.
- **Fix.** A first page that arrives while the unfinished answers hold 4 MiB is dropped. Its query is marked as large, and from then on waits for room like any later page, and so does a query that has restarted.
  Beyond the bound only the largest answer proceeds, so answers that a leader has shed cannot pile up. A tick no longer counts the memory once for each waiting query.
- **Test.** `a_follower_keeps_few_of_the_first_pages_of_thousands_of_large_answers`.
- **Cost.** Under such a load a first page is read twice. While the largest unfinished answer waits for a shard that cannot be reached, the partition's other large answers wait too, until its read expires.

**Review.** 32 connections read ranges of 57 MB, pages of 6 MB, the feed, and `READ`s of 1,000 large items. With `--memory 256MiB` and two threads, the follower peaked at 295 MiB, and the leader at 360.
