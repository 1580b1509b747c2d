# A backup never finishes a file over a slow link

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** At 200 KiB a second, no shard arrived in 230 s, although the manual promised that 32 would do.

**Cause.** Each of 16 uploads got the time that it would need alone at 32 KiB a second, so all timed out together.

**Fix.** The uploads in flight share that rate, second by second.

**Two leads of the same test** were fixed with it. A 404 whose body breaks off is asked for once more. A writer that may not delete its last note no longer writes a new one every second.

**Tests.** `uploads_that_share_a_slow_link_are_not_repeated`, `so_is_the_answer_that_a_file_is_missing`, `a_note_counts_although_the_one_before_it_cannot_be_deleted`, and `slow_link_starves_parallel_uploads.py`.

**Cost.** A server that takes every byte of all uploads, and never answers, is given up to 16 times as long: over two hours for pieces of 16 MiB.
