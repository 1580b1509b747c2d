# A former primary showed its uncommitted writes before it found a loss

**Status: fixed.**

**How it showed.** Damage seed 460006292 at 59ea7688. A primary of term 3 was cut off with uncommitted entries up to index 76. The other three of five voters replaced them in term 4, and then lost that term with their disks.
The former primary was elected again, although it had been told of a position in the lost term. Two replicas applied its old entries in one flush, and found the loss only at entry 78, in the next.

Neither of them could answer reads, so at first we took the simulator's demand for too strict. But a story with 40 uncommitted writes of 9 KB made the primary itself stop between them.
For 0.4 ms of simulated time, a client read a write that the true history never had. Then the shard refused.

**Cause.** Evidence was judged only against what a replica had applied. The first entry of the new term decides, but Raft commits the primary's older entries before it, and those could as well lead up to the reported position.

**Fix.** A primary [judges its log](../../core/store/src/replica/recovery/replaced.rs) before it can commit it. If a reported term is missing there, it has diverged, provided that it heard of the term before it campaigned. If it heard later, it steps down.
So such a loss may take a further election to show. The rule leaves alone a sole voter, whose entries nobody replaces, and an established primary that has a majority without its restarted peers.

The catalog makes no inquiry, so we feared that its paused primary would commit on the very acknowledgment that shows the last restart. A story of that case fails without the new rule, and passes with it at six timings, for this reason.
The voters that elected the lost term's primary lacked the replaced entries, and are a majority. On a new connection the primary probes from the end of its log, so each of them shows its restart in a rejection or a heartbeat's response, before it can acknowledge.

| Other option | Why not |
|---|---|
| Let the simulator excuse replicas that may not answer. | The story shows the same cause on one that may. |
| Apply nothing until the deciding entry is committed. | Applying still takes several flushes, and a replica that lags must apply in order to be sent more. |
| Step down as soon as one peer is recovering. | Tried. It acts where nothing is lost, and the story of a deposed primary with one damaged peer no longer reached its state. |
| Call it a loss whenever a primary lacks a position of an earlier term. | That entry may have been committed only in a later term, after this primary was deposed. |

**Tests.** `a_former_primary_that_has_heard_a_cursor_shows_none_of_its_uncommitted_writes`, with the planted defect *replaced-entries-committed*. It has not been reproduced on real processes.
The new rule also covers the story that used to catch *cursor-not-shared-with-peers*, so that defect has a new story, in which no whole term is lost.
