# A write ended in `UNKNOWN` after a handover, with no fault

**Status: fixed.**

**How it showed.** At 640513e4, seed 90001569 broke promise 6. A block got `UNKNOWN` while its cluster was changing, and nothing had failed.

**Cause.** A primary that cannot finish its writes within a second hands over all the same, and goes on delivering their outbox rows, since only it can answer them. Its successor inherits those rows and delivers them too.
A destination gives a row's result, which is a list's version or a part's receipt, only to the delivery that applies the row. In the seed the successor was nearer, and came first.

**Fix.** For five seconds after a handover, the successor [passes on](../../core/leader/src/forwarding.rs) the results that nobody on its own node awaits. It stops if the connection breaks, since a predecessor that has restarted
from an old disk could mean other writes by the same numbers. The message is the one that a forwarding leader has always sent, with the same meaning, so the fix needs no format.

| Option | Why not |
|---|---|
| Finishing every write before the handover | Writes are paused meanwhile, and a destination may be away. |
| Letting the successor wait before it delivers | Its own writes come after those rows, and would wait too. |
| Keeping recent results at the destination | That costs memory for every write, and they are lost when the destination hands over too. |

**Test.** The story `a_former_primary_answers_the_writes_whose_rows_its_successor_delivers_first` covers a link and a block, and fails without the fix. The seed passes.

**Cost.** One more message for each delivery of inherited rows after a handover.

**Review.** No bug was found. The two nodes' numbers mean the same rows unless one of them has gone back to an old disk, which breaks their connection. No test covered that guard, so the story
`a_successor_passes_no_results_to_a_predecessor_that_has_restarted` now does, and fails without it. Random pipelines with handovers, cuts, and predecessors that restart from old disks passed the model in formats 8 to 10.
On real processes in format 9, a predecessor of a2adec98 that could not reach the destination answered 8 of 8 blocks and links with the results that it was passed, and 4 of 8 when its successor was of a2adec98 too.
A row that has no result is not passed on, so its reply still needs the predecessor's own delivery.
