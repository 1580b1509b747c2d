# A guess at the size of its answers made a proxy refuse a pipeline

**Found by** an independent test of [the proxy's budget](../proxy-budget.md), whose commit 321a7ede had caused it.

**How it showed.** With no fault, 71 of 120 reads got `UNAVAILABLE` after 9 s, if small `ATOMIC FRESH` plans alternated with other reads. In a region that was cut off, cached reads were refused behind 60 `FRESH` ones, or behind eight atomic ones.

**Cause.** A part that had a ticket kept its whole weight if its answer might exceed 256 KiB, so one such part could fill the window. The guess came from the latest answer to any read, and stuck reads brought no answer to correct it.

**Fix.** A ticket always frees the part's weight. Large tickets have [a limit of their own](../../tools/proxy/src/connection/pacing.rs), of 8 MiB. Atomic reads and reads that cross regions have their own guesses, and each large ticket that is a second old divides its guess by four.
Dropping the guess at once would let one slow answer put a whole pipeline of large reads on the link.

**Test.** `tickets_count_by_the_size_of_the_answers_to_reads_of_their_kind`, `one_overdue_ticket_lets_a_few_more_reads_go_and_several_let_all`, `limits/atomic_plans_take_turns.py` and `limits/stuck_reads_starve_pipeline.py`.
A process test of the stuck reads passed without the fix too, so we dropped it. Its reads seem to have been refused too soon to hold anything up.

**Cost.** A connection may have 8 MiB more on a link. Each part takes eight more bytes.

**What is left.** By reading, large hits that alternate with stuck reads of the same kind renew the guess, so only 8 MiB of that guess goes each second.
